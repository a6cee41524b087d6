# A node that lost a tenth of its packets kept its leases

**Found by** an independent test of nodes that are bad but alive, by a model.

## How it showed

Its reads took about 200 ms at p99 for as long as the loss lasted, and `status --check` passed.

## Cause

Peers judged a node only by how much of the time its heartbeats were overdue, and the limit is a half. TCP repairs such a loss well enough to stay
under that. The limit cannot come down, since hiccups that must cost no lease already reach a third.

## Fix

Each node reads the kernel's counts for its connection to each peer once a second. It leaves out packets that turn out to have arrived twice, as they can
when a process is only slow. A peer is late if one packet in twenty was lost over 10 s, and some in five of those seconds. The rest is
[as for a throttled node](../bad-nodes.md): most peers must agree, and at least half of the node's region must be well.

On six nodes with a loss of 10% each way, the node's 13 leases left between 6 and 9 s and stayed away for the minute that was watched. `status --check`
failed. With a loss of 1% it was not taken for degraded.

## Cost and limits

It costs one system call a second for each peer, which was not measured. Only Linux's counts are read, and only for packets on their way to the node.
So loss on the way out alone, or behind a proxy, is still judged by heartbeats. The lab's links are wrapped, and have no counts.

## Test

`TestOnlySteadyLossMakesALinkLossy` in `internal/rules/health`, and `TestANodeThatLosesPacketsGivesItsLeasesAway` in `test/faults`.
