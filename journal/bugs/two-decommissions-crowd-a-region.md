# Two decommissions at once gave a region a majority

**Found by** an independent test of operations, by a model.

## How it showed

Of nine nodes, one in east and one in west were decommissioned together. Some ranges passed through three voters in east. When east was
lost then, 5 user ranges and a system range had no lease.

## Cause

Placement counted only the voters that were staying, and removed whichever leaving voter came last in the descriptor. So it could add in
east and remove in west, while east's leaving node still voted.

## Fix

A move retires a leaving voter of the region that it adds to, or else one of the region that has the most.

Reading the same function showed a second way. With the rest of a leaving node's region dead, a third replica went to a region of two,
though a region of one had a node that was only resting. The move now waits for that node, so a drain can delay it. No cost was measured.

## Test

`TestNodesThatLeaveTogetherGiveNoRegionAMajority` and `TestARestingNodeIsAwaitedRatherThanGiveARegionAMajority` in
`internal/rules/placement`. The earlier tests judged only the layout after the last move. These judge it after each.
