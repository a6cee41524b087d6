# Across a cut link, every post through a node took 1.2 s

**Found by** an independent stress test, by a model.

## Cause

A node that does not hear a holder sent each request to its own replica first. In a failover that is the best place to wait. But here the holder
was alive and no election came, so the replica parked each request for its full second before the router tried another node.

## Fix

When another node gets an answer from a holder that this one cannot hear, the router remembers that node and prefers it. Preferring any other replica
would not do for a cut between two regions, where the node's neighbours are cut off too. The first requests after the cut still wait.

## Test

`TestPostsGoRoundACutLink` in `test/faults` counts the requests that are parked.
