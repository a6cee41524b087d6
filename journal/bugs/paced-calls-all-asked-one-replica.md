# A large cluster's calls to a system range all asked the same replica

**Found by** a review of the pause between a node's retries. It was never released.

**How it showed.** A node that knew no holder went through the nearest replica. If that one answered and could not reach its range, every call of the node failed for as long as that lasted, though the range had a holder.

**Cause.** A call moves on to another replica when it retries, and the next call starts afresh. From about 330 nodes the least pause outlasts a read of the revocations, and from about 830 any routine call. So no call retried.

**Fix.** The router notes when each node last failed such a call, and prefers the one that has gone longest without.

**Test.** `TestPacedCallsDoNotAllGoThroughOneReplicaThatIsCutOffFromItsRange` in `internal/gateway/router`.
