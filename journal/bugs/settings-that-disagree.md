# Regions that differ only in case, and nodes with different range sizes

**Found by** an independent test of operations, by a model.

**How it showed.** A node started in `East` beside `east` got no replicas. One node with a smaller `--range-size` turned 3 ranges into 336. Nothing said why.

**Cause.** Each node's flags were checked alone, and never against the other nodes'.

**Fix.** A new node is refused if its region differs from a present one only in case, unless the cluster has had that very name. `status` warns of such regions
in a cluster that has them, as from `init`, and of nodes whose range sizes differ.

The warnings do not fail `status --check`. A rolling restart that changes the size waits on that check between nodes, and would never end. For the same
reason a node with another size is not refused, so it still splits the ranges that it holds. Making the size the cluster's would need a command to change it.

**Cost.** One more number in each node's answer to `status`. A node of an earlier version does not send it, and is left out.

**Tests.** `TestANewRegionMayNotDifferOnlyInCase` in `internal/cluster/membership`, and `TestStatusWarnsOfSettingsThatShouldAgree` in `internal/cli`.
