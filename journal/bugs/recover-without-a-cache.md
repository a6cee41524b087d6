# `recover` could not run if no survivor had its cache

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three nodes of five were lost, and both survivors had a damaged `cache`. `--lost` was refused, since no survivor had heard of those nodes, and the ranges stayed down.

**Cause.** The census took the list of nodes from caches alone.

**Fix.** A node with no cached list reports the nodes and rules in its own replicas. It first left out the addresses, which [was wrong](paused-node-given-up-without-caches.md).

**Left.** Some survivor must have a cache, or run with sound replicas of the first two system ranges.

**Cost.** None while there is a cache.

**Test.** `TestSurvivorsThatHaveLostTheirCachesAreRecovered` in `internal/node`. The finder's script passes.
