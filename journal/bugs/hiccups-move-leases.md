# A hiccup of 200 to 500 ms moves a busy node's leases

**Found by** a comparison with 6117f8f, which rode such hiccups out. **Still open.**

**How it shows.** A busy node is cut off, or its disk stalls, for under half a second. Its peers replace it, and its leases come home a few seconds later.
No answer is wrong. [Requests wait about as long](../second-release-figures.md#without-failures) as they did at 6117f8f.

**Cause.** A busy node [times out after 250 ms](../short-promises.md), where 6117f8f allowed 750 ms. Until it ends, a hiccup of 500 ms cannot be told from a crash.

**What was tried.** A peer that times out and proves alive gets 750 ms for a minute, so repeated hiccups move its leases once.
[Two other rules](../quick-elections.md#a-hiccup-that-ends-during-the-election) for a holder that returns during its election shortened the waits, and one was kept.

**What a fix would cost.** Only a timeout of over 500 ms keeps the leases, and it would add at least 250 ms to every real failover. That was not done,
since the extra move costs requests no time.

**Test.** `TestHiccupsOfHalfASecondCostABusyNodeNoLease`, marked as `hiccups-move-leases`.

**With no fault.** Nine settled nodes had [one or two acquisitions a minute](../planned-moves.md#a-settled-cluster), and posts of up to 302 ms. A virtual machine's own hiccups would explain both, but neither was traced.
Five nodes with 6,000 ranges and 500 requests a second on two cores later had no acquisition in 100 s, though four posts of 12,907 took over 400 ms. Two minutes of the simulation had none either.
