# Where the time goes at full size: release 0.4

1a558e35 (0.4) on 90 four-core machines, with 30 more for the load: 120,000 ranges, nine million merchants, TLS, default settings, and round trips of 30, 75 and 45 ms.
Each region had ten clients, with a timeout of 10 s. The four loads ran in the order below on one cluster, which began empty and ended with 8 GB on the median node.
Each figure is from one run. No answer was wrong in 252 million. [test/bench/machines](../test/bench/README.md#separate-machines) has the scripts.

These machines are harsher than real ones. Tunnels and the sampler took about 0.8 core of each, and a round trip within a region was 2 ms at best.
The hosts withheld 0.2 core from the median machine, 1.0 from the worst tenth and 2.3 from the worst. The region's cut took up to 3.6 s to reach every machine.

## Single requests

The limit is one round trip within the region for a balance. A post adds the round trip to the nearest other region and one sync. The figures are the median client's, over the whole run with its faults.

| Load | Balance: typical, slowest 1% | Post: typical, slowest 1% | Worst wait with no fault | Failed |
|---|---|---|---|---|
| The limit | 2 ms | 33 ms, or 48 in west | | |
| 400,000 `day` | 4, 75 ms | 47, 251 ms | 1.2 s, and 2.3 s in the first 20 s | 0 of 72 million |
| 800,000 `day` | 10, 520 ms | 75, 710 ms | 1.9 s | 42,902 of 108 million, in one client during the region's cut |
| 1,200,000 `day`, no fault | 11, 295 ms | 76, 461 ms | 11 s | 19,424 of 54 million, in two clients |
| 300,000 `night`, no fault | 5, 55 ms | 56, 256 ms | 1.1 s, and 2.4 s in the first 5 s | 0 of 18 million |

## Faults

Times are in ms. Each cell has when half of the machines had finished, when 90% had, and when the last had. The steps count from the holder's last heartbeat, for each successor's slowest range.
The limit is three round trips to the nearest majority: one that a promise must span, one to elect and one to commit. A hand-over needs one.

| Fault | Limit | Detected | Elected | Serving | The affected clients' worst waits |
|---|---|---|---|---|---|
| East's hottest node killed, at 400,000 | 90 | 240, 242, 242 | 314, 325, 325 | 424, 451, 451 | 480, 586, **841** |
| A node in west killed | 135 | 268, 272, 272 | 356, 365, 365 | 448, 471, 471 | 494, 513, 513 |
| East cut off | 165, with the clients' 30 | 253, 295, 331 | 532, 650, 700 | 797, 1,035, 1,096 | 1,429, 1,490, **1,589** |
| East's return | 75 | | | Each node had 1,000 leases back after 6, 13 and 55 s | 2,524, 2,645, **2,768** |
| East cut off, at 800,000 | 165 | 259, 325, 404 | 671, 934, 1,477 | 1,146, 1,504, 2,118 | 3,526, 4,823, **10,641** |
| East's return, at 800,000 | 75 | | | 21, 50 and 66 s | 2,113, 7,686, **7,867** |

A planned pause, and a kill at 800,000, did not happen, because no node met the script's test for the hottest, which was then a fixed rate.

## What the machines did

These are means for each node with no fault, in cores of its four.

| Load | Node: user, kernel | Tunnels and sampler | Withheld | Idle | Threads waiting for a core | A sync under way | To the disk | To peers | Leases moved a second, in all |
|---|---|---|---|---|---|---|---|---|---|
| None | 0.14 together | | | | | | | | |
| 400,000 `day` | 0.51, 0.26 | 0.76 | 0.37 | 2.0 | 0.45 | 24% of the time | 23 MB/s | 5 MB/s | 48 |
| 800,000 `day` | 0.80, 0.38 | 0.88 | 0.38 | 1.5 | 1.1 | 25% | 54 MB/s | 10 MB/s | 306 |
| 1,200,000 `day` | 1.05, 0.46 | 0.91 | 0.26 | 1.2 | 1.4 | 23% | 85 MB/s | 15 MB/s | 701 |
| 300,000 `night` | 0.85, 0.33 | 0.74 | 0.44 | 1.6 | 0.9 | 25% | 57 MB/s | 11 MB/s | 210 |

A `day` request cost the nodes 173 µs at 400,000, and 113 at 1,200,000. The floor is about 28, as the last section counts it. One more request costs about 83 µs, and 0.4 core of each node does not depend on the load.
Each node wrote four to six times as many bytes to its disk as it received from its peers, with stores this small. Clients answer 5 to 13% of requests by sharing reads, and cost 74 µs a request with the generator.

| Share of the nodes' CPU, from 18 nodes' profiles | 400,000 `day` | 1,200,000 `day` | `night` | East's return |
|---|---|---|---|---|
| State: Pebble, evaluating and applying, compaction | 28% | 41% | 45% | 29% |
| Sockets and TLS | 21% | 17% | 15% | 19% |
| Taking requests and answering them | 15% | 12% | 10% | 12% |
| Replication and the log | 19% | 15% | 16% | 19% |
| Garbage collection and scheduling | 8% | 8% | 8% | 11% |
| The keeper, the allocator and Raft's library | 2% | 1% | 2% | 6% |

## Why the last ones were last

The nodes' logs of slow requests, which count those of 250 ms or more, give four causes.

1. **With no fault, a few slow machines make the whole tail.** In three spans at 400,000, three nodes of 90 had 86 to 100% of the slow requests. Most were writes that were being replicated or applied, on machines that had lost 0.5 to 2.5 cores to their hosts.
   That tail is as long as a failover, and comes every few seconds. The worst machine gave its leases away once, and had them all back 150 s later, though it was no better.
2. **A region's return is worse than its loss, and hurts bystanders.** Central's own merchants waited 2.5 s. One central node, which had lost 1.9 cores, had 30% of the slow requests, and a write there took 2.9 s while the node caught east up and handed leases over.
   Bringing 40,000 leases home took about 62,000 moves. At 800,000 it took about 120,000, and 1.8% of leases were still away after 50 s.
3. **Past twice the load, clients give way before nodes do.** The requests' time was mostly in the sender for 61 to 63% of slow requests around the cut at 800,000, and for 82% at 1,200,000. The nodes had 1.2 cores idle, and none used over 2.5.
   Three of the four clients that fell seconds behind at 1,200,000 had a region's hottest merchant, and so half as much traffic again as the others. Each then delayed its requests to every node.
4. **A region's elections take turns.** A node's takeover is within 100 ms of what its timeouts allow. A region's takes 0.45 to 0.75 s more at 400,000, and up to 1.8 s more at 800,000. All 40,000 leases go to central's 30 nodes.

So the machines mostly wait, for timeouts, for one slow machine and for their clients' windows. Cheaper requests alone will not shorten these waits.

## The least that a request could cost

This is for one node with 14 peers, at 4,444 requests a second. The prices were measured with 0.1 on a busy virtual machine, and their sum is an estimate.

| Unavoidable | Price | `day`, µs a request | `night` |
|---|---|---|---|
| 1,000 wake-ups a second | 15 to 40 µs | 4.5 | 4.5 |
| 333 writes to the log | 44 µs | 3.3 | 3.3 |
| 2,000 frames, sent and received | 18 µs | 8 | 8 |
| 29 or 43 MB encrypted, checksummed and copied | 0.5 ns a byte | 3.3 | 4.8 |
| Storing each write four more times | 3.7 µs a replica | 3.7 | 13 |
| Cache misses in routing and replication | An estimate | 5 | 12 |
| **The floor** | | **28** | **46** |

At 28 µs, and with the 2.8 cores that each of these machines leaves to its node, the cluster could hold about nine million requests a second.

## Cures that were tried and not adopted

| Idea | Result | Code |
|---|---|---|
| Send a merchant's queued posts together, through `PostAll` | In three pairs of runs the nodes used 9% less CPU and the holder 5% less. The client's backlog drained no sooner | [merged-posts.patch](attempts/merged-posts.patch) |
| Run requests on threads of a lower kernel priority | With 1,200 ranges and 18 nodes on one core, 19% of ranges had a lease on average and 81% of requests failed, in one run. Without it, 16 to 90% and 0 to 52% | [starved-cluster-trials.patch](attempts/starved-cluster-trials.patch) |
| Give each node eight threads | 31% and 65%, in one run | |
| Renew leases 20 times less often | On three cores, two runs failed 6 requests and none. On two cores the cluster still collapsed | The same patch |
