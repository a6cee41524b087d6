# A recovery never finished if the old files that it chose had a bad block

**Found by** an independent test of operations, by a model.

## How it showed

Every run failed with "more damage than was known", and the next plan showed none. The range stayed down beside two sound copies, until the node was restarted. No data was lost.

## Cause

A node keeps the listing of its old files, since they are slow to open. The rebuild that found the damage recorded it in those files, and left the listing as it was.

## Fix

A rebuild that fails drops the listing, so the next census opens the files again.

## Test

`TestDamageThatARecoveryFindsInOldFilesReachesItsNextPlan` in `test/faults`, which failed before the fix.
