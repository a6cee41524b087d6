# Recovery never finished beside an overlong boundary

**Found by** an independent test of the fixes to backup and restore, by a model.

## How it showed

6117f8f had split a range at a key of 4,090 bytes. After the upgrade and the loss of three disks, every `recover` exited 1 and asked to be repeated. The
ranges were served, and no key was lost.

## Cause

The last step scans the directory between a rebuilt range's bounds, and those were too long for a scan. The fix for such boundaries had covered scans, backups and
publishing, and missed this.

## Fix

No entry ends at an overlong key, so the bounds are cut to the longest that one can. It costs nothing.

## Test

`TestRangesOnBothSidesOfAnOverlongBoundaryAreCorrected` in `internal/cluster/directory`.
