# A node whose disk ran out during a flush never exited

**Found by** an independent test of the core, by a model.

## How it showed

The node stayed up and did nothing. At 6117f8f it also went on reporting to the liveness range, so its ranges were never rebuilt. If the
disk ran out at a write of the manifest, it ended with a panic instead. The finder's script later passed, since the ranges were rebuilt,
while its own output said that the node was still running.

## Cause

The log's failure stopped the store, which waited for its workers. One of those waited for a flush, which Pebble tries again for
ever. The node learned of the failure only when the store had stopped, and only a signal started the timer that bounds a stop.

## Fix

The store reports its failure before it waits for anything. The node then has 2.3 s to close, or a minute if it means to open
the store again, and otherwise exits with the cause. A flush that can be abandoned would have cured this one wait, and the timer
bounds them all. Pebble's fatal errors end the process in the same way, with no panic.

## Cost

None for a working disk. Nothing acknowledged depends on a clean exit.

## Test

`TestANodeWhoseDiskRunsOutDuringAFlushEndsWithTheCause` in `node`. On real nodes, the process exited in each of 15 tries.
