# A restart or a death hid a rollback from its returning witnesses

**Found by** a reading of [an earlier fix](witness-never-hears-of-its-proof.md), by a model, and then shown on real processes.

## How it showed

Nodes 1, 2 and 3 acknowledged a raise to 1000, and were killed. Node 3 was rolled back, and wrote 150 with 4 and 5. The raise was then neither served nor kept
if node 3 was dead when 1 and 2 returned, or if node 1 had met it and had restarted since. If node 3 restarted after it was proved old, node 2 was never told.

## Cause

A returning node does not know that its last entries were committed, and keeps them only if it is told that the old disk has voted. Only the old node's process could
tell it, and both kept that word in memory.

## Fix

- The old node saves its history with the proof that it is old, and tells its callers after any restart, under a new ID too.
- A node that has been told saves the old node's ID, and doubts its ranges again at each start.
- The handshake for frames carries the history that each other member last showed the caller. The callee judges it by its own witness, before it takes any entry.

## What is left

A peer was not told if the old node was down or wiped, and every node that met it had restarted. Those histories have [since been kept on disk](true-alarms-were-silenced.md).

## Cost

Two fields in the identity file, which earlier builds pass over. The handshake grows by up to 32 starts for each member. A node that restarts while the old ID is still
in its ranges can keep a history that had not lost. None of this was measured.

## Tests

`TestWordOfARollbackOutlastsARestart` and `TestASurvivorTellsOfARollbackWhoseNodeHasGone` in `test/faults`. All three cases failed without the fix.
