# A cold start on shared cores

300 nodes with 120,000 ranges never settled on 32 cores, and nor did 111 with 45,000 on 12. The same showed with 21 nodes and 8,400 ranges on two cores, which is quick to repeat:
after 100 s no range had a lease, and the nodes had logged `peer is heard too late to hold leases` 5,607 times.

Such a node needs 0.06 core once it has settled, so the cores were enough. While they were full, though, round trips passed 400 ms. Each node then took its peers' links for too slow,
so leaders stepped down and followers campaigned, which kept the cores full. [The timeout extension](recovering-from-overload.md#elections) put that off by only a second.

These are one run each, on a busy shared host.

| Each row with those above it | Cluster | Result |
|---|---|---|
| [Cheaper elections](cheaper-takeovers.md) | 21 nodes on 2 cores | Up to 5,575 of 8,400 leases, and then none |
| | 75 nodes and 30,000 ranges on 12 cores | All home in 28 s |
| A node that lags and is short of CPU finds no peer too late | 21 nodes on 2 cores | All home in 32 s, with 117 such lines |
| Such a node does not hurry to renew idle leases | 111 nodes and 45,000 ranges on 12 cores | All home in 71 s |
| | 5 nodes and 24,000 ranges on 1 core | Up to 8,225 leases, and then none |
| | 300 nodes and 120,000 ranges on 32 quiet cores | 2,400 to 18,000 leases between 108 and 140 s, and no system range |

The third change came from the last cluster. When promises lapsed, a holder renewed every lease at once, which took long enough for them to lapse again.
One node logged 11,530 renewals in 15 s, and stepped down 1,215 times. With the change those were 6,295 and 25. It was not measured by itself on the larger clusters.

**300 nodes still do not settle**, although they have nearly the same share of a core as the 111. All 32 cores stayed full. No profile was taken, so it is not known whether
they are just past the same edge, or whether some work grows with the cluster while it has no system range.

**24,000 ranges on one core [still fail](bugs/short-of-cpu-or-disk.md).** The core was full at about 2,100 renewals a second, and they need 4,800.

| Not kept | Why |
|---|---|
| Three times the extension for a starved node, and older echoes counted | 24 nodes on two cores had not settled after 60 s, and one core was no better. It would also slow a real failover |
| A flag in each frame, so that two nodes know that both lag | The header has no bit left that 0.2 would accept. A node can see its own late timers, and a slow link does not cause those |

## What grows with the cluster

A node has about 14 peers in a cluster of 75 or of 90, and sends each ten frames a second while it is idle. Its renewals go by its own leases.
Two things do grow, by the code. Every node mirrors the whole directory, at one page in 5 s once it has it. And each node that inherits split ranges checks up to 50 of them a second against the directory,
so a lost region of a 1,000-node cluster could send it 33,000 reads a second. That was not measured, and [the nodes now share a limit](bugs/checks-grew-with-the-cluster.md).
