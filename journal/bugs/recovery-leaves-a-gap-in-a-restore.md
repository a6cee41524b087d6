# A restore succeeded without some of its keys, after a recovery

**Found by** an independent test, by a model, as a lead from reading. It was then reproduced on real processes.

## How it showed

Two nodes of five died during a restore, and the other three a few seconds later. The first two returned, and the ranges were recovered from them while `restore` was still retrying.
It went on, and exited 0 with 9 keys of 12.

## Cause

A restore sends each range's keys in order, and never looks back. The recovery took the range back past batches that had been acknowledged.

## Fix

`recover` refuses to rebuild while the latest rules that any node has say that a restore is unfinished. Such a cluster has taken no client's write, so the backup has all of its data.

## On the way

Having the restore look again before it opens the cluster was considered. The last key of a piece says nothing of a gap before it, so that would have to read every key back.

## Cost

The restore must start again, on empty directories. That also holds if every survivor died within about a second of its end, before it had saved that news. Writes of that second are then given up.

## Test

`TestARecoveryLeavesNoGapInARestore` in `test/faults`, which failed before the fix.
