# A starting node did not wait for a witness that was loading

**Found by** a reading of the code, by a model, and then shown on real processes.

## How it showed

A node's block device was rolled back, and all five nodes started together. The two that had seen its later state had slow disks. It voted with the other two, and a
balance that had been raised to 1000 read 100.

## Cause

A starting node [waits until an attempt to connect has ended](slow-witness-is-passed-over.md). A peer that is reading its files refuses at once, and that counted.

## Fix

The refusal says that the peer is loading. The starting node then waits, if it and the peers that it has not heard are a majority of one of that peer's ranges.

Waiting for every loading peer was rejected on paper, since the slowest node would hold up a whole cluster. So was waiting for as long as a peer says so: two stalled
disks would stop a majority for good. A node says that it is loading only within 3 s of starting to, or [of using its disk](loading-peer-holds-up-a-start.md).

## Cost

These follow from the rules, and were not measured. When all nodes start together, a range waits for four of its five to load, and not three. Two peers whose disks stall while they load
can hold a start for 6 s. A witness whose process has not yet been started is still out of reach.

## Tests

`TestAWitnessThatIsStillLoadingStopsARolledBackDisk` in `test/faults`, which read 100 without the fix, and `TestAStartWaitsForLoadingPeersWhileOnlyTheyMayHaveSeenAWrite` in `internal/store`.
