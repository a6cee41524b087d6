# `restore --check` took pruning for damage

**Found by** an independent test of buckets, by a model.

**How it showed.** A check of a sound, running backup said that it could not be restored, because `--keep` deleted a base that the check was reading.

**Cause.** The check worked from one survey.

**Fix.** After a failure it reads the events again, and leaves out a base that is older than all that are left. A restore then chooses again. The survey had the opposite race too:
a base that finished after the log was listed could seem to lack its anchor. It now counts only bases that were finished before the listing.

A restore with no shards also turns from a base that really is damaged to another that reaches the same moment. Shards cannot, since only one of them may read the damage.

A later test found that a check also said "cannot be restored", and gave no times, once a follower had mended a loss with a new base. It still fails, but goes on and prints what the later bases restore.

**Test.** `TestACheckGivesTheTimesAfterALoss`. `TestABackupThatIsPrunedAtAnyPointOfItsCheckIsSound` prunes before each read in turn. `TestAnEarlierBaseStandsInForADamagedOne`.
