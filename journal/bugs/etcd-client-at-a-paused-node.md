# etcd's Go client kept calling a paused node

**Found by** a review of the journal and documents, by a model.

**How it showed.** The client spreads its calls over all its addresses. A paused node's connection stays open, so its share of the calls timed out for as long as the pause lasted.

**Cause.** The client sends no pings by default, and the documents gave no settings. The only test of a failover through it was a kill, which closes the connection.

**Fix.** A paused node can do nothing, so the fix is the client's settings, which `docs/etcd.md` now gives. With them calls had left the node after 12.1 s, in one run.
gRPC does not ping more often than every 10 s, whatever it is told, so letting nodes accept more pings would gain nothing.

**Cost.** One ping in 10 s on an idle connection.

**Test.** `TestClientLeavesAPausedNode` in `test/compat`.
