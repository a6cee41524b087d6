# A region that was cut off said that it was ready

**Found by** a review of the journal and documents, by a model.

## How it showed

At 6117f8f the three nodes of an isolated region passed `/readyz` and gRPC's health check, and answered no read. A balancer
went on sending them callers.

## Cause

One healthy peer was enough to be ready, and the region's nodes still heard each other.

## Fix

A node is ready only if it hears a majority of at least one of its ranges. Otherwise `/readyz` says so, and it turns clients away.
The cost was not measured. The script that had shown it then failed in its set-up, because it did not expect the health check's connection
to be reset. Counting that as not serving, none of the three nodes passed either probe.

## Test

`TestNodesThatHearOnlyEachOtherAreNotReady` in `store`.
