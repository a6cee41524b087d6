# In an outage, `status` could choose a node that waits to join

**Found by** an independent test of the core, by a model.

**How it showed.** Of five nodes, two were down and one had an empty disk. With all five in `--addr`, `status`, `node list`, `range list` and `lease explain` failed in 21 of 40 runs, and said that the node was waiting for `init`. Release 0.3 failed in 24.

**Cause.** A command preferred a node that was serving. With none, it took the first to answer, because `init` needs a node that has no cluster.

**Fix.** A node that names its cluster comes before one that does not. `init` is unharmed, since it could already get either.

**Test.** `TestInAnOutageAMemberIsChosenOverANodeThatWaitsToJoin` in `internal/cli`.
