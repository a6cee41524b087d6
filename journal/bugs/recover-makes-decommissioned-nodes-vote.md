# A recovery made decommissioned nodes voters

**Found by** an independent test, by a model, as a lead from reading. A test of the plan then showed it.

## How it would show

A node has been decommissioned, and is still running during a recovery. It becomes one of a rebuilt range's two voters. The operator, who was told that it can be turned off, does so, and the range needs a second recovery.

## Cause

The plan took every node with a copy, however stale, and then those with the lowest IDs. It did not look at their marks.

## Fix

A decommissioned node votes only if it has the newest copy, if that copy still counts it as a member, or if no other node is left.

Leaving out those that are still members was rejected. Their decommission has not finished, and after a recovery from damage alone they could be a majority of the old range.

## Cost

None was found.

## Test

`TestADecommissionedNodeVotesOnlyIfItMust` in `internal/ops/recovery`. Two of its cases fail without the fix.
