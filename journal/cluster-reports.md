# Counting ranges without the directory

**Problem.** `status`, `safe-to-stop` and `decommission` must speak of every range, at 120,000 ranges, also while the system ranges are down. A range that nobody reports must not count as fine.

**Considered, not built.** Walking the directory fails when it is needed most. Adding up each node's own counts is cheapest, but counts a moving lease twice or not at all, and cannot name a range that has no holder.

**Chosen.** Each node returns the IDs of the ranges that it serves, with a byte of flags, and of those that it only keeps. The node that was asked takes the union: kept and not served means no lease. A holder's word overrules any follower's stale descriptor.

That still misses a range whose replicas are all silent. So each served range also carries hash(start) XOR hash(end). These cancel out when the served ranges cover the whole key space. A dead node is called decommissioned, or safe to stop, only if they do.

**Measured.** `go test ./internal/ops/admin -bench FullSize`, with 90 nodes' services in one process on a shared 32-core machine, over in-memory gRPC and with canned store reports: 126 ms for a status of 120,000 ranges, and 1.5 s to list them all. In a nine-node lab, a paused node made a status take 2.0 s, which is the limit for one report.

**Wrong at first.**

- One look at the cluster reported a range with no lease in a lab that had healed 6 s before and was otherwise in order, most likely a lease on the move. A second look now follows 400 ms later, and a range counts as served if either saw it so.
- `safe-to-stop` trusted each leader's view of its followers. A script asks just after it stopped the previous node, before any leader has missed that one. Nodes that fail to answer the first look now count as down in the second.

## Keys that have no range

**Problem.** `status` counted the ranges that nodes reported. With five disks of 18 wiped it showed 17 ranges of 18, and nothing named the lost one. With regions of 5, 1 and 1 nodes `status --check` passed, though every range had three replicas in one region. With three nodes of five dead it showed none at risk, since only holders judged ranges.

| Option | Why not |
|---|---|
| Compare with the directory | It may be down, or be what was lost |
| Send every span in each survey | The console surveys every few seconds, and nearly always nothing is missing |
| List the ranges whenever one has no lease | That is every failover, and a listing takes seconds at full size |
| **Extend the sum of edges to ranges that are only kept, and list only if it does not cancel** | Chosen. A replica that missed a split can cause a needless listing, and cannot hide a gap |

Only the chosen one was built. With 90 nodes' services in one process on four cores of a busy machine (`-bench 'MissingKeys|FullSize/status'`), a status of 120,000 ranges took 0.31 s, and 4.5 s when it had a gap to name.

A range with no holder is judged by how many nodes reported a replica. That needs no descriptor, and errs only where a learner or a removed replica is counted.

A layout that cannot lose a region is allowed, since a cluster may be on its way to a better one, and refusing would break scripts that work today. The commands that cause it make a dry run, warn, and ask if a person is there. A script's standard input is often the null device, which is a character device too, so that test alone would have stopped scripts.
