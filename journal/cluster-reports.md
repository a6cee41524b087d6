# Counting ranges without the directory

**Problem.** `status`, `safe-to-stop` and `decommission` must speak of every range, at 120,000 ranges, also while the system ranges are down. A range that nobody reports must not count as fine.

**Considered, not built.** Walking the directory fails when it is needed most. Adding up each node's own counts is cheapest, but counts a moving lease twice or not at all, and cannot name a range that has no holder.

**Chosen.** Each node returns the IDs of the ranges that it serves, with a byte of flags, and of those that it only keeps. The node that was asked takes the union: kept and not served means no lease. A holder's word overrules any follower's stale descriptor.

That still misses a range whose replicas are all silent. So each served range also carries hash(start) XOR hash(end). These cancel out when the served ranges cover the whole key space. A dead node is called decommissioned, or safe to stop, only if they do.

**Measured.** `go test ./internal/admin -bench FullSize`, with 90 nodes' services in one process on a shared 32-core machine, over in-memory gRPC and with canned store reports: 126 ms for a status of 120,000 ranges, and 1.5 s to list them all. In a nine-node lab, a paused node made a status take 2.0 s, which is the limit for one report.

**Wrong at first.**

- One look at the cluster reported a range with no lease in a lab that had healed 6 s before and was otherwise in order, most likely a lease on the move. A second look now follows 400 ms later, and a range counts as served if either saw it so.
- `safe-to-stop` trusted each leader's view of its followers. A script asks just after it stopped the previous node, before any leader has missed that one. Nodes that fail to answer the first look now count as down in the second.
