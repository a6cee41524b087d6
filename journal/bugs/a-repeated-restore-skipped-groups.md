# A restore that was repeated with another flag left groups out

**Found by** an independent test of the fixes to backups, by a model. No release had it.

**How it showed.** `restore --partial` was interrupted, and repeated with `--mixed-moments`. It succeeded, and funded accounts were absent and not marked as lost.

**Cause.** The first run skipped the [groups that the backup cannot decide](partial-backup-dropped-a-leg.md), meaning to mark them at its end. The flag told the second run to load them and mark
nothing, but it went on from each range's last loaded key, which was past them.

**Fix.** `restore` always marks those groups as lost, and only `lost restore --mixed-moments` gives them back. Recording the choice in the cluster would also have worked, but no choice is simpler.

**Test.** `TestBothKindsOfRestoreFinishTheSameTransactions`.
