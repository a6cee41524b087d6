# A backup whose destination hung kept its pins

**Found by** a review of the journal and documents, by a model.

## How it showed

With every write to its files blocked, as on a dead network mount, `backup` ran past `--timeout` and `--max-wait`. All five nodes kept
40 MB that had been deleted.

## Cause

Only waits for nodes were timed. Nodes drop the pins of a silent command, but another goroutine went on telling them that it was alive.

## Fix

One write may take `--max-wait`. After that the backup fails, releases its pins, and tries to remove its files for `--timeout`. A write
cannot be interrupted, so it is left running. It might land later, which is why the whole backup fails and the range is not tried again.

The syncs at the end are not timed. The pins are gone by then, and one sync of a large backup can rightly take longer than any limit.
So a destination that hangs just then still hangs the command, at no cost to the cluster. That has since ended: each file's sync goes through the same limit as its writes.

Each write costs a goroutine and a copy. That was not measured.

## Test

`TestABackupWaitsForASlowDestinationAndNotForAHungOne` in `internal/ops/backup`.

On five processes with the command's writes blocked, it had ended by 143 s and each node had gone from 40 MB to 27 MB. That was first
taken for a pin that remained. But some nodes stay at 25 to 27 MB after the same delete with no backup at all, for a reason that was not looked into.
