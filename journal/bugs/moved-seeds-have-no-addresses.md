# Once the nodes in `--join` were moved together, backups failed for good

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Nine nodes named the same three in `--join`, and those three were copied and started with `--moved`. Every key was served. But through them `backup` called most
ranges down, `scrub` checked only a part, and a new disk did not succeed the node at its address.

**Cause.** A copy drops its cached addresses, and only gossip with a `--join` node filled them in. Those were all copies. Callers' addresses served Raft and routing, and never reached the view.

**Fix.** A node that lacks addresses also gossips with the members that call it. And `Register` looks in the stored list for a node at the applicant's own address, since after a move of
the whole cluster nobody may know that of a dead one. A copy still reads back no other address of its original.

**Left.** Marking a node whose address nobody knows stores its record without one. A running node puts that right. A new disk at a dead one's address does not succeed it, so decommission it.

**Cost.** Up to eight more calls in each round of gossip, while addresses are missing.

**Test.** `TestACopyWithNobodyToAskLearnsAddressesFromItsCallers` in `internal/node`, and `TestANewDiskSucceedsANodeWhoseAddressACopyHasDropped` in `internal/cluster/membership`. The finder's script passes.
