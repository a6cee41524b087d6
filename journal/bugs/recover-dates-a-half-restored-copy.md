# `recover` understated the loss of a copy that had missed part of a restore

**Found by** an independent test of recovery, by a model.

## How it showed

Two replicas of a range died during a restore, which finished without them. Later the other three disks were lost. The plan said that only writes after a time
that was later than the backup might be lost, and 252 of the backup's keys were gone.

## Cause

A restore writes old keys now. The plan dated the loss by when the copy last heard from a holder, and an operator's records from then on have none of those keys.

## Fix

A copy reports whether it has had no write but a restore's. The plan then says that any key of the backup may be lost. No surviving disk has the keys, so they can only come from the backup.

## Cost

A copy that got the whole restore, and no write since, gets the same warning, since nothing marks the end of a range's import.

## Tests

`TestACopySaysWhetherItMayLackPartOfARestore` in `internal/store`, and `TestAPlanDoesNotDateTheLossOfAHalfRestoredCopy` in `internal/cli`.
