# Recoveries can give out the same revisions twice

**Found by** an independent test of backup and recovery, by a model. Both cases are open.

## How it showed

Three nodes of five were lost, and their ranges recovered onto the other two. Those two were then lost as well, and one of the first three came back and was recovered from. A
swap on a revision that was read between the two recoveries succeeded, against a value that its caller never saw.

In the other case a restored cluster was recovered, and the backup restored again. The new cluster's revisions were about 2^32 below the recovered one's.

## Cause

A recovery adds 2^32 to the highest revision in sight. No disk in sight had seen the first recovery, so both began at the same number. A restore begins at the time in
microseconds, which takes 71 minutes to pass such a leap.

## What is left to try

A leap that rises with the time would close both. But each step of a recovery is decided from the disks alone, so that a repeat builds the same state, and a
time would have to be recorded before the first range is rebuilt. That has not been tried.

## Tests

`TestASecondRecoveryReusesNoRevision` in `test/faults`, and `TestARestoreStartsAboveAnEarlierOneThatWasRecovered` in `internal/ops/backup`. Both are expected to fail.
