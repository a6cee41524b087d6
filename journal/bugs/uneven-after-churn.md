# Joins and losses leave a region's nodes more than 4% apart

**Found by** a review of the journal and documents, by a model. **Still open.**

**How it shows.** In the model of placement, after regions of 12 nodes had each lost some and gained more, one node had 312 replicas and another of its region 287.

**Cause.** A replica moves only to a neighbour on the ring, which keeps a node's peers few, and only if the two are over 4% apart. Smaller steps add up around the ring.

**What was tried.** With a step of 1% the same run's worst was 216 against 211. It was not kept. It bounds nothing in a larger ring, and real nodes act on
counts that are seconds old, so a step of a few replicas may move them back and forth. That was not measured. A sound fix would compare each node with its region's mean.

**Test.** `TestARegionStaysEvenAsNodesComeAndGo` in `internal/rules/placement`, marked as `uneven-after-churn`.
