# A feed that was left under a replaced authority blamed the cluster

**Found by** an independent test that followed the manual, by a model.

**How it showed.** An operator replaced the authority and overlooked one consumer's directory. Its `ledger feed` printed nothing more, never ended, and said that it was waiting for a node.

**Cause.** A feed ended when nodes refused its certificate. Here the consumer refused the nodes' certificates first, which passed for a fault of the network.

**Fix.** That counts as a refusal too.

**Test.** `TestAFeedEndsOnceItsNodesHaveAnotherAuthority` in `internal/gateway/follow`.
