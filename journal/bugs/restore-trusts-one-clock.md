# One slow clock let a restored write apply twice

**Found by** an independent test of the fixes to backup and restore, by a model.

## How it showed

An add of 5 was backed up, restored, and repeated under its request ID. The new node that planned the restore was 30 s behind. The repeat succeeded, and left 10.

## Cause

A restored cluster refuses IDs from before the restore, and took that time from the planning node alone. A machine that has just booted is where a clock is likeliest to be wrong.

## Fix

The time is the median of the backup's instant, the command's clock and the node's. Taking the latest of them was the first idea, but one clock that was a year ahead
would then refuse ordinary IDs for a year. With the median, any one wrong clock leaves the time between the backup and the present.

## Cost

One machine that is ahead for both the backup and the restore now outvotes the node.

## Test

`TestNoOneClockDecidesWhichIDsARestoreRefuses` in `internal/cluster/bootstrap`.
