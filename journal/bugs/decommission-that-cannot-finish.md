# A decommission that could not finish was accepted, and gave no reason

**Found by** a review of the journal and documents, by a model, for the stalled disk, and by earlier tests of operations for the rest.

## How it showed

- Of six nodes, one had a stalled disk. The decommission of another was accepted, and waited for ever.
- Two or three of six nodes were decommissioned at once. All were accepted, and all blocked.
- In a region of two, one node was drained and the other decommissioned. It waited "for a replica's move to start".

## Cause

A node counted as live if it answered, which takes no disk. The count was made before the compare-and-swap that stores the mark, and not
again when that was retried. And the reason for a wait was read from the range's descriptor alone.

## Fix

A node's survey says if it is unable to work, and it is then not counted. So a decommission may be refused while a needed node is starting.
The count is made inside the swap. A holder names a drained node if placement has a move with that node, and none without it.
No cost was measured.

## On the way

Three decommissions at once passed on real processes before the fix, in the one run that was made. The race was still in the code, and the unit test forces it.

## Test

`TestADecommissionDoesNotCountOnAStalledNode`, `TestADecommissionDoesNotCountOnANodeThatAnotherTakes` and
`TestADecommissionNamesTheDrainThatItWaitsFor` in `internal/ops/admin`.
