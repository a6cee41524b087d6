# A recovery erased the writes of two finalized nodes

**Found by** an independent test of upgrades, by a model.

## How it showed

Three disks were put back to before an upgrade from 0.2 was final, and took writes. `recover` then chose their longer log, and overwrote the two sound replicas with no file.

## Cause

The sound nodes trusted no disk, so they compared the copies by position. The old disks had trusted each other.

## Fix

A node [guards its copies](../one-way-to-discard-a-copy.md) again once it learns that most voters of a range that ever trusted disks have lost writes. One old disk is not enough, since proofs keep it from counting and the alarm would be false.

`recover` still chooses by position. The other history is now saved and reported.

## Test

`TestAMajorityOfOldDisksMakesAForkPossibleAgain` in `internal/store`.
