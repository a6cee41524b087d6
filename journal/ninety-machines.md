# The customer's load on ninety four-core machines

## The questions

One 32-core machine can run nine nodes at the customer's load for each, or ninety nodes with almost no load. It cannot run ninety
loaded nodes. That leaves three questions which only more machines can answer:

1. With nine nodes, two successors share a failed node's 1,333 leases, and their elections fill their cores. With ninety, 29 share
   them. Is the worst wait then under 0.6 s, and if not, which step of the takeover is long?
2. A node has 8 peers in the lab, and dozens in a full cluster, so its frames are smaller. What does a request cost then, and do the
   nodes hold 800,000 requests a second?
3. 0.2 failed requests when a region was cut off, and moved 43 leases a second with no fault. Do windows, successors chosen by
   capacity, the client's cache of entries and calmer balancing cure those at full size?

The smallest cluster that answers them is the customer's: 90 nodes, with 24 more machines for the load.

## Method

There were 120,000 ranges that began empty, nine million merchants, TLS, default settings, and round trips of 30, 75 and 45 ms.
Each region's eight load machines shared out its merchants, with one client each and a timeout of 10 s. So all of a hot merchant's
requests went through one client. Every machine recorded its node's metrics, its idle time and its stolen time once a second.

These machines are harder on the store than real ones. Their traffic goes through tunnels, which took about 1.1 of the four cores
at 400,000 requests a second. At any moment, the hosts withheld two to three cores from one or more of them. Processors differ by
up to a factor of two. Each figure is from one run, and no answer was wrong in any.

## The first run

This build had windows, heirs by capacity and the driver. `init` had every lease at home in 13 s.

| Load and fault | Worst wait | Failed | 0.2, on another day's machines |
|---|---|---|---|
| 400,000 `day` a second, no fault, 60 s | 8.0 s | 0 | 0.76 s |
| East's hottest node killed | 1.0 s | 0 | 1.36 s |
| Central's hottest node paused for 6 s | 0.66 s | 0 | 1.1 s |
| A node in west killed | 0.71 s | 0 | 0.75 s |
| The holder of a system range killed | 0.65 s | 0 | |
| East's nodes cut off for 22 s, and their return | 10 s, the timeout | 3 | 10 s, and 256 failed |
| 200,000 `night` a second, 26 s, with a kill | 10 s | 33,709 of 5.2 million | 0.34 s with no fault |
| 800,000 `day` a second, no fault, 36 s | 11 s | 129,505 of 28.8 million | |

**The failovers were the smaller problem.** We had expected the takeover to set the worst wait. The long waits had two other causes.

- **A starved machine kept its leases.** The longest waits with no fault, and the failures on `night`, came from a few machines
  that had lost two cores or more to their hosts. One answered no write for 14 s and moved none of its 1,321 leases, while the
  median machine had 1.7 cores idle. Another had lost its leases, but still used 1.3 cores and campaigned 50 to 150 times a second.
  The hosts of 0.2's run withheld at most 1.3 cores, so the two runs do not compare the builds. See [shedding](shedding.md).
- **The hottest merchants' clients built backlogs of 5 to 10 s**, while their holders had 0.6 to 1.0 core idle. Nearly all the
  failures at 800,000 were those of two clients. Their writes took 95 to 190 ms to replicate, where others took 40.

**The first question's premise was wrong.** A node's leases go to about seven successors, and not 29, because each node shares its
ranges with few others. A usual takeover was 250 ms of detection, 67 of election, up to 39 for promises to run out, 60 to commit
and up to 27 to apply. In the first kill, a fifth of the ranges waited 359 ms more for their turn, because their first choice
noticed the failure only after 548 ms. A region's leases were back in about 1.1 s, after 62,000 campaigns for 40,000 leases.

**Balancing has settled.** About 460 leases moved in the first minute, where 0.2 moved 7,400.

**A request was no cheaper than 0.2's:** 221 µs against 215. The median node used 0.9 core for 4,444 requests a second, and
1.25 to 1.7 for twice that, rising as compactions began. So up to half of the cost at the customer's load does not depend on the load.

## The second run

The first run's causes were each reproduced on one machine and changed there. But a pinned core is not a starved virtual machine, and loopback is
not a tunnel. The question is whether starved machines and hot merchants still fail requests at full size, and what the new log of slow requests blames if they do.

The schedule and seeds were the same, and the machines were new ones. Their hosts again withheld 1.1 to 2.5 cores from the worst of them, which is
a little less than before. This build added shedding, flow control for followers, shared reads in the client, cheaper elections, steady replication and
the feed's history, among other things. The run cannot say which change gained what.

| Load and fault | Worst wait | Failed | In the first run |
|---|---|---|---|
| 400,000 `day` a second, no fault, 60 s | 0.48 s, and 1.1 s in the first 2 s, while `init`'s leases were still being evened out | 0 | 8.0 s |
| East's hottest node killed | 0.63 s | 0 | 1.0 s |
| Central's hottest node paused for 6 s | 0.54 s at the fault, and 0.89 s four to six seconds later, on a starved machine | 0 | 0.66 s |
| A node in west killed | 0.83 s | 0 | 0.71 s |
| The holder of a system range killed | 0.47 s | 0 | 0.65 s |
| East's nodes cut off for 22 s | 1.7 s | 0 | 10 s, and 3 failed |
| East's return | 2.5 s, in the client of its hottest merchant | 0 | 9 s |
| 200,000 `night` a second, 26 s, with a kill | 0.51 s | 0 of 5.2 million | 33,709 failed |
| 800,000 `day` a second, 44 s, with a kill | 4.8 s | 0 of 35.2 million | 129,505 failed, with no fault |

A request at 400,000 a second cost the nodes 168 µs, against 221. The machines sent as many TCP segments as before, tunnels' included. A region's
40,000 leases took 40,113 campaigns, and 99% were home 10 s after its return.

**What is left.** Every target for waits is still missed.

- **The long waits are the hottest merchants', and the log puts them in the client.** At 800,000 a second, requests had waited 2 to 4 s before they were
  sent, to many nodes at once, which points to that client's own CPU. That was not confirmed.
- **A hot range moves too often when many nodes are near their limit.** At 800,000 a second, central's hottest was served by three nodes within
  three seconds. After the region's return, east's was served in west and then in central on its way home. Each move adds to its backlog.
- **Shedding is busy at the limit.** It started 21 times at 800,000 a second, when 16,000 leases moved in 42 s, and 11,000 moved during the region's
  cut. Some nodes shed leases that they had just been given. Whether fewer moves would do better was not tried.
- **These runs are short.** Stores held a few GB at most, and CPU rose as compactions began. Holding 800,000 a second for 44 s does not show that it can be held for an hour.

## Two-core machines, and a thousand nodes

One machine has no more than 32 cores, so it cannot answer these questions:

1. Do 90 two-core machines hold 400,000 requests a second through a node's loss? A request's 168 µs comes to 0.75 core a node, and the tunnels take about one more.
2. Do 1,000 nodes with 1.3 million ranges hold that load through a region's loss and return? Several nodes share each machine, to keep the cluster small.
3. Do the last changes to shedding shorten the wait when a region returns to 90 four-core machines?
4. With eleven nodes to a machine, that cluster collapsed. Is that for lack of CPU, or does it also happen with five?

**Two cores are not enough.** At 200,000 a second none of 8.0 million requests failed through a kill, though waits reached 2.5 s. At 400,000, 302,852 of
32.0 million failed, all in two of the 24 generators, and the first of them before the kill. The median node used 0.79 core and its machine had 0.32 idle.
The host withheld 0.21, and the rest went to the tunnels and the sampler. Shedding and balancing moved 42,000 leases in 45 s with nowhere better to put them.

**A thousand nodes on 90 eight-core machines collapsed.** `init` took 157 s. An idle node used 0.16 core, twice as much as in a small cluster, and a machine
had 4.6 cores idle. The whole load then came at once, from clients with empty caches. Within two seconds the median machine had 0.2 core idle, and within
five seconds nine tenths of the sampled leases were lost or away from home. TCP segments rose from 21,000 to 104,000 a second on each machine, with 1,900 retransmitted.
The cluster did not recover in 110 s, and 39.4 of 44.0 million requests failed. So admission does not protect leases when a node has 0.7 core.

**The fourth question is unanswered.** On 201 machines the cluster formed in 187 s and the load ran, but copying the results failed, and the machines had
been released before that was noticed. The summary should have been printed by the run itself. A second attempt, on 224 machines, was interrupted before any node had started, and used up the time that was left on them.
The third question was dropped, since [no change to shedding was kept](returns.md) at the time. [A later one](shedding.md) has been measured only on one machine.
