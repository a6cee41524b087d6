# After a second recovery, statements gave entries of a lost history

**Found by** an independent test of the ledger, by a model.

## How it showed

A recovery took a key group back, and new posts took the lost entries' numbers and were archived. A second recovery took the archive back to before that. `Entries` and `List` then gave the lost entries, with no error.

## Cause

Lost entries stay in the archive, hidden by the stamped ones. Only reads of IDs looked at the lease sequence, so reads of entries never started the check.

## Fix

Each page that `Entries` or `List` reads from the archive must be covered by a check, as must the group. For that a scan's page now has its highest lease sequence. `Lookup` had the same fault, and now compares the entry with its receipt.

## A related lead

If only a merchant's archived entries go back, new posts go on and archiving fails, with a warning in the poster's log. That gives no wrong answer and loses nothing more, and is now documented.
The error names the key that lets archiving go on, and the `LargeKeyGroup` alert fires if nobody acts.

## Cost

One more read of the group for each page from the archive. After a recovery or a restore those calls wait for the check, and fail if it does, even for entries that are sound.

## Tests

`TestNoReadGivesTheEntriesThatASecondRecoveryUncovers` in `ledger`, which failed before the fix, and `TestAnArchiveThatHasLostOnlyEntriesStopsArchivingUntilTheOperatorAcceptsThat`. The finder's case passes on real processes.
