# `status` killed a node that had lost its cache

**Found by** an independent test of lost caches, by a model.

**How it showed.** A node with no `cache` was started before its peers. `status`, `node list`, `range list` or `lease list` at it made it panic.

**Cause.** The size of a page was divided by the number of known nodes, which was zero. The listings always had this, and the search for two holders copied it into `status`.

**Fix.** One function gives that size, and divides by at least one. The finder's script passes. It costs nothing.

**Test.** `TestANodeThatKnowsOfNoNodesAnswers` in `internal/ops/admin`.
