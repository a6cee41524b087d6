# A new cluster on a decommissioned address joined the old one

**Found by** an independent test of operations, by a model.

## How it showed

A node was decommissioned and its directory deleted. Five empty nodes were later started for a trial cluster, all naming the one on
that address, and somebody ran `status` on the old cluster. All five joined the old one. A put at the "new" cluster overwrote a real
balance, and deleting the trial left 56 of 60 balances unreadable.

## Cause

The node that every `--join` names has nobody to ask once it is wiped, so it follows any member that calls its address. Members go on
calling a decommissioned node for ever: for `status`, for gossip and to find ranges.

## Fix

A call to a node that is marked for decommission says so in its handshake, and a waiting node does not count it. So it neither follows
that caller, nor lets it hold up `init` or a join to another cluster.

A member that slept through the decommission still calls in the old way. So a node that only follows a call says so when it asks to join.
The member reads the list of nodes afresh, and refuses if the address was vacated. Naming a member in `--join` still adds a node there.

It costs one byte in each handshake, and one read for such a join. Neither was measured.

## On the way

The first plan was a stored mark for a finished decommission, and never to dial such a node. But nothing in the cluster sees a
decommission end unless an operator asks, clusters of the last release have no such marks, and a node that is still running must be
answered before it can free its disk. The calls were harmless. What the callee read into them was not.

The address of a node that is dead and was never decommissioned still belongs to its cluster. That is how a wiped first node returns.

## Test

`TestADecommissionedAddressCanBeginAnotherCluster` and `TestACallFromAMemberThatMissedADecommissionDrawsNobodyIn` in `internal/node`.
