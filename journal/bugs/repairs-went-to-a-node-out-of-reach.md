# Repairs went for ever to a node that could not take them

**Found by** independent tests of the core and of operations, by models.

## How it showed

At 6117f8f a replacement node's disk stalled, or its peers could not reach it. Every repair went to it, and no range was rebuilt.

## Cause

A node with no replicas reported to the liveness range whatever its state, since it has no peers to hear. A holder dropped a
silent learner after 10 s, and with it the only link that showed the silence. The node was then again the heir, and the emptiest.

## Fix

- A node is admitted only if the cluster can call it at its advertised address.
- A node whose log has waited 750 ms for a sync sends no report, with or without replicas.
- A holder that has dropped a learner for silence chooses that node only as a last resort, for a minute or until it hears it.

The finders' scripts passed before the last two were made. But a link that fails after the node has joined, or for one holder alone,
still stopped that holder's repairs for ever. Barring the node outright was not chosen, since it may be the only place for a replica.

## Cost

A node that was out of reach for 10 s may wait up to a minute for its share of replicas. Not measured.

## Test

`TestRepairsGoElsewhereIfTheHolderCannotReachTheHeir` in `allocator`. No test shows the second rule alone.
