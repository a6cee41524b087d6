# Flow control for replication

**None was added.** A design was built, and the one run that tried it did not show the problem that it solves.

## The problem

A node follows other nodes' writes ahead of its own clients' requests. Central has replicas of every range, so floods elsewhere could take all its CPU.
An earlier prototype of the client's window had seen central's own clients starve in floods.

What stops that today is coarse. A node that has held its own requests back for 500 ms, or has 8 MiB to apply, says that it is strained. A range refuses writes unless it has a majority without such nodes.

## Options

| Option | Verdict |
|---|---|
| Writes wait for credit from a quorum of followers | Not built. With replicas placed 2+2+1, every range has a quorum without central, so central's credit would never hold anything back |
| Stop replicating to a follower that is out of credit | Not built. It protects that follower, but leaves it behind for as long as the flood lasts. A region lost meanwhile would wait for all that catching up |
| Writes wait once *two* of the range's followers are out of credit | [Built](attempts/quotas-for-leaders.patch). One slow follower slows nobody, and can give its leases away. No replica is left behind |

In the patch, a node whose clients have waited for 200 ms spends at most 60% of its work on following. It counts a read as one entry, and a write of its own as four. Each frame gives the
receiver a quota, and leaders that send less than an equal share are not held back. A leader that exceeds two quotas starts no more writes in that beat.

## The run

Six nodes had half a core each. Steady clients sent 12,000 `day` requests a second to all three regions, and for 10 s others added 24,000 `night` requests a second to east and west alone.
The rest of the machine was busy, and the nodes' cores were about 93% busy before the flood. One run each:

| | Steady requests failed | Leases lost | Central's worst wait during the flood |
|---|---|---|---|
| Without quotas | 735 | 291 | 5 s, the timeout |
| With quotas | 1 | 0 | 1.7 s |

That looks like a gain, and is not one. The trace showed that every node gave quotas, and that **no leader ever held a write back**. So the two builds did the same work, and the table
shows only how much runs differ. In the first run, one node in central nearly stopped serving for three seconds and lost leases. Its cause was not traced.

So the patch stays out: it is one more control loop, with no evidence for it. With six equal nodes, the leaders run out of CPU before following reaches 60% of central's work.
A fair test needs leaders that are much larger than their followers.
