# Joins and losses left a region's nodes more than 4% apart

**Found by** a review of the journal and documents, by a model.

**How it showed.** In the model of placement, after regions of 12 nodes had each lost some and gained more, one node had 312 replicas and another of its region 287.
With regions of 30 nodes the gap reached 15%.

**Cause.** A replica moves only to a neighbour on the ring, which keeps a node's peers few, and it moved only if the two were over 4% apart. Smaller steps added up around the ring.

**Fix.** `Topology.Lopsided` divides the 4% by the number of hops to the far side of the ring. In a cluster of three regions, those of up to five nodes are one hop across, and behave as before.
A gap of one replica is never worth a move, so a large region with few replicas can still be one apart for each hop.
That is open, and `TestALargeRegionWithFewReplicasStaysEven` is marked `uneven-with-few-replicas`.

**What was not kept.** A fixed step of 1% bounds nothing in a larger ring. Comparing each node with its region's mean was not built: a full node's neighbours may all be
near the mean, so replicas would still have to pass through them.

**Test.** `TestARegionStaysEvenAsNodesComeAndGo` in `internal/rules/placement`, which fails without the fix.

**Cost.** More moves in large regions. These are from the model, over four seeds of nine steps, in each of which a region loses a node and gains two:

| Nodes | Ranges | Worst gap before | After | Moves before | After |
|---|---|---|---|---|---|
| 3 × 4 | 2,400 | 4.7% | 4.0% | 94,636 | 96,245 |
| 3 × 12 | 2,400 | 8.0% | 2.4% | 52,355 | 62,061 |
| 3 × 30 | 12,000 | 14.9% | 2.1% | 140,121 | 236,902 |

Real nodes act on counts that are seconds old, so small steps might have moved replicas back and forth. They did not in one run, in which a region grew from 3 node processes
to 12 with 1,500 ranges. The nodes ended with 208 to 210 replicas, after 2,147 moves where 1,879 would do, and nothing moved in the last 30 s.
