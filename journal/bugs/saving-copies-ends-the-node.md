# Saving stopped replicas filled the disk and ended the node

**Found by** a review of the design, by a model, and then shown on real processes.

## How it showed

A node returned to eight forked ranges with its disk 73% full. It exited at each of six starts.

## Cause

Each stopped replica wrote its copy at once, with no look at the room, and any error stopped the store. Untraced copies could take the reserve too.

## Fix

One saver writes all copies in turn, leaves the reserve, and names a file only once it is whole. A copy that does not fit stays closed, is tried again, and fails `status --check`. See [the design](../one-way-to-discard-a-copy.md).

## Test

`TestACopyThatCannotBeSavedWaitsForRoomAndRaisesAnAlarm` in `internal/store`.
