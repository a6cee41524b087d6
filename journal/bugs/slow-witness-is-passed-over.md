# A starting node did not wait for a slow witness

**Found by** a review of the journal and documents, by a model.

## How it showed

A node's block device was rolled back. The two peers that had seen its later state were running, and what they sent was delayed by 2 s. The node
made a majority with two that had missed the same writes, and every range read stale.

## Cause

A starting node gave its peers 1 s to prove it old. The transport allows a connection 3 s to open, so there were peers that the node could work
with and did not wait for. The wait had once been cut from 1.5 s so that the simulation would meet its limit for system ranges.

## Fix

The node also waits until its first attempt to connect to each silent peer has ended. The handshake carries the peer's witness, so a peer that can be
reached at all has had its say by then. No timeout was added. A peer whose handshake takes longer than the transport allows is out of reach for every
purpose, and cannot be told from one that is paused: see [a rollback with no witness](rollback-with-no-witness.md).

As first written, an attempt that failed for want of an address counted. A directory that is started with `--moved` has forgotten them all, so it waited only 1 s
again. The log of a test with moved directories showed that. An address now has as long to turn up as a connection has to open.

Ending the wait once the silent peers and the node are no majority was considered. It gains nothing, since the ranges then have a majority without the node.

## Cost

These follow from the transport's limits, and were not measured. They matter only to a range that needs the starting node for its majority.

| The silent peer | The start waits |
|---|---|
| Refuses connections | 1 s, as before |
| Drops packets | 1.5 s |
| Accepts and does not answer, or has no known address | 3 s |
| Has a name that no name server answers for | 6 s: see [the bug that this first caused](start-waits-for-a-dead-name.md) |

The simulation has no connections, so its starts still wait 1 s, and its limits do not include this.

## Tests

`TestAStartWaitsForASilentPeerUntilTheNetworkGivesUp` in `internal/store`, `TestAPeerIsTriedOnlyOnceItsAddressHasHadTimeToTurnUp` in `internal/net/transport`, and `TestASlowWitnessStopsARolledBackDisk` in `test/faults`.
