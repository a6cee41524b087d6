# A disk that slowed by steps left a system range without a lease

**Found by** an independent test of [the fix for slow disks](slow-disks-everywhere.md), by a model. That fix caused it.

## How it showed

The syncs of one node, which held a system range's lease, grew by steps to 1.2 s. In two rounds of four on real processes the range then had no lease for up to 8.1 s.
The promise is 3 s. No answer was wrong.

## Cause

A sync is overdue only beyond the disk's pace, so a disk that slows gradually never seems to have stalled, and nobody takes its leases. It gave them away only after 10 s
of slow syncs. A system range's lease is too short to be renewed at that pace.

## Fix

A disk that has been slow for 2 s is ailing as soon as one sync takes over 500 ms. The 2 s keep a single stall from moving leases. In six rounds, with syncs that grew to 1.2, 1.5
and 2 s, the longest gap was 0.1 to 0.6 s.

## Cost

A node whose disk is that slow for a few seconds now moves its leases, where it would have kept them.

## Test

`TestSlowAndAilingDisks` in `internal/rules/health`. Four scripts for the simulation, with syncs that grew to between 1.2 and 1.8 s, passed without the fix, so none was kept.
