# A forwarded request's memory was reused while the router could still need it

**How it showed.** It was found by reading, before 0.3 was released. Five nodes that were built with the race detector did not meet it in 70 s of double faults.

**Cause.** A session freed a request's messages after any success. The store has finished with a request by then, but the router may not have.
It answers as soon as one attempt succeeds, while another may be waiting in the node's own store, or being encoded. That one would then run with the next request's batch and ID.

**Fix.** A request that is forwarded leaves its memory to the collector. Counting the router's attempts would also work, but few requests are forwarded.

**Test.** `TestAForwardedRequestsMemoryIsNotUsedAgain`.
