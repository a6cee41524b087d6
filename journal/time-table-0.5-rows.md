# Where the time goes at full size: 0.5 with rows

## The questions

Since [the last run](time-table-0.5.md), replicas at rest are rows, [slow nodes have one signal](slow-machines.md), [clients are cheaper](clients-that-fall-behind.md) and transfers are quicker.
Those changes were measured on fifteen nodes at most. Ninety have six times as many chances of a very slow machine, which made most of the last run's tail. That leaves four questions:

1. Is a region's loss at 400,000 requests a second cured? It cost 2.4 and 3.9 s, against 0.4's 1.6. Do false takeovers remain, and how often are leases shed?
2. Does 800,000 hold through a region's loss and return?
3. Where is the nodes' own limit, once the load machines are large enough, and what sets it?
4. Does `marketplace` hold 200,000 and 400,000, with its money reconciled?

The smallest cluster that answers them is the intended one.

## The answers

1. **Not cured.** Five losses of east cost 2.3, 1.2, 1.7, 3.6 and 1.7 s. In three of them every logged takeover was done within 0.9 s, and the rest of the wait came afterwards. One return cost 6.1 s and failed 821 requests.
   False takeovers came every 10 s, against 14. At any moment 14 to 17 nodes were giving their leases away as slow, and leases moved eight to eleven times as often as last time.
2. **No.** Both runs failed hundreds of thousands of requests during the cut, where the last run failed 3,440.
3. **The nodes' CPU**, of which these machines leave a node about 2.2 cores. Both 1,200,000 and 1,600,000 failed requests with no fault, also in clients that kept up.
4. **No.** 200,000 failed 716,000 requests, so 400,000 was not tried. 100,000 held, and its money added up.

Every target for waits at full size was missed. No node crashed, and no answer was wrong in 393 million.
**The hosts withheld about twice as much CPU as last time**, so these figures show neither a gain nor a loss against the earlier runs. They do show how the system gives way.

## Method

bfd01734 ran on 90 four-core machines, with 30 six-core ones for the load: 120,000 ranges, nine million merchants, TLS, default settings, and round trips of 30, 75 and 45 ms. Each region had ten clients, with a timeout of 10 s.
The loads ran on one cluster, each with a new seed: 400,000 `day`, 800,000, 1,200,000, `marketplace` at 200,000 and 100,000, `night`, 800,000 again, 400,000 again, and 1,600,000.
It began empty, and ended with 14 GB on the median node. It cost 280 core-hours. [test/bench/machines](../test/bench/README.md#separate-machines) has the scripts.

Traffic passes through tunnels that take 0.7 to 0.9 core of each node, with the samplers. Processors differ in speed by up to a factor of two.
Hosts withheld up to 4 of a load machine's 6 cores. After the second load, ten of those machines were exchanged for ones that did better in a short test of their CPU. Some still fell behind, and are named below.

Cuts were made with routes, and reached every machine within 0.17 s. The first three at 400,000, and both at 800,000, also parted east's nodes from all clients. In the other two the clients could still reach them.
Failures are counted with the 15 s of warm-up, and waits without it. *Withheld* is in cores of a node's four: the median machine, the worst tenth and the worst.

## Single requests

The limit is one round trip within the region for a balance. A post adds the round trip to the nearest other region and one sync. The figures are the median client's, over the whole run with its faults, and the last run's are in brackets.

| Load | Withheld, with no fault | Balance: typical, slowest 1% | Post: typical, slowest 1% | Worst wait with no fault | Failed | Clients whose final checks did not finish |
|---|---|---|---|---|---|---|
| The limit | | 2 ms | 33 ms, or 48 in west | | | |
| 400,000 `day`, 240 s | 0.72, 1.6, 2.5 (0.25, 1.0, 2.6) | 8, 100 ms (4, 62) | 64, 252 ms (47, 216) | 1.5 s in 48 s (1.5) | 0 of 96 million | 0 |
| Again, 100 s | 0.60, 2.1, 2.6 | 7, 176 ms | 65, 350 ms | 0.70 s in 23 s | **821** of 40 million | 0 |
| 800,000, 90 s | 0.41, 1.3, 2.4 | 14, 1,482 ms (9, 335) | 94, 4,701 ms (68, 731) | 1.6 s, or the timeout in one client | **439,000**, and 859,000 in that client, of 72 million (3,440) | 15 |
| Again, 70 s | 0.66, 2.1, 2.6 | 22, 1,482 ms | 120, 6,660 ms | 5.9 s, or the timeout in one client | **359,000**, and 121,000 in that client, of 56 million | 1 |
| 1,200,000, 60 s | 0.47, 1.5, 2.7 | 16, 496 ms (11, 179) | 121, 2,018 ms (76, 374) | The timeout, and 2.9 s in the median client that kept up | 79,000, and 3.6 million in three clients that fell behind, of 72 million | 2 |
| 1,600,000, 25 s | 0.31, 1.8, 2.6 | 22, 423 ms (16, 258) | 147, 1,156 ms (91, 501) | The timeout, and 2.1 s in the median client that kept up | 47,000, and 2.1 million in four that fell behind, of 40 million (10.2 of 72) | 0 |
| 300,000 `night`, 40 s | 0.58, 2.2, 2.7 | 7, 62 ms (4, 58) | 72, 290 ms (51, 273) | 1.6 s (3.0) | 0 of 12 million | 0 |
| 100,000 `marketplace`, 40 s | 0.52, 2.1, 2.6 | 5, 60 ms | 189, 1,016 ms | 7.2 s | 0 of 4.0 million | 0 |
| 200,000 `marketplace`, 40 s | 0.41, 1.4, 2.6 | 23, 5,040 ms (26, 1,391) | 938 ms, and the timeout (689) | The timeout | **716,000** of 7.7 million (348,000 of 6.0) | 28, and one could not open its accounts |

At 100,000 each client's legs added up to zero, 2.5 million in all. One client began 28 s late there. **The money of the run at 200,000 was not reconciled.** A trial balance of the nine million accounts was stopped after 45 s with no answer.

## Faults

Times are in ms. The steps count from the holder's last heartbeat, for each successor's slowest range, and give half of the successors, 90% and the last. The waits are those of the median and the worst client of the hit region, or of east or central for a return.
The limit is three round trips to the nearest majority: one that a promise must span, one to elect and one to commit. A hand-over needs one.

| Fault, at 400,000 unless said | Withheld | Limit | Detected | Elected | Serving | Waits |
|---|---|---|---|---|---|---|
| East's hottest node killed | 0.6, 1.9, 2.7 | 90 | 125, 265, 270 | 187, 359, 562 | 252, 500, 670 | 702, **989** |
| The same again | 0.7, 1.9, 2.6 | 90 | 191, 208, 208 | 295, 517, 517 | 384, 631, 631 | 817, **1,389** |
| Central's hottest paused | 0.6, 1.7, 2.6 | 90 | 102, 132, 132 | 255, 405, 405 | 324, 489, 489 | 356, **634**, and 1,164 once it woke |
| West's hottest killed | 0.6, 2.0, 2.7 | 135 | 111, 235, 235 | 280, 329, 329 | 389, 448, 448 | 1,354, **1,499** |
| East cut off, 1 | 0.5, 1.6, 2.4 | 165, with the clients' 30 | 106, 157, 208 | 272, 441, 485 | 444, 671, 792 | 1,798, **2,332** |
| 2 | 0.3, 1.5, 2.4 | 165 | 125, 180, 239 | 317, 506, 593 | 519, 699, 823 | 913, **1,228** |
| 3 | 0.3, 1.5, 2.4 | 165 | 118, 633, 649 | 327, 742, 1,071 | 496, 805, 1,318 | 1,493, **1,666** |
| 4, with clients that still reach it | 0.5, 1.8, 2.7 | 165 | 115, 174, 515 | 368, 710, 1,587 | 605, 1,605, 1,974 | 2,830, **3,627** |
| 5, likewise | 0.5, 1.9, 2.6 | 165 | 118, 206, 231 | 410, 507, 645 | 601, 787, 902 | 1,342, **1,664** |
| The last run's two cuts | 0.25, 1.0, 2.6 | | 114, 151, 315; 117, 160, 227 | 432, 693, 1,256; 390, 688, 2,937 | 875, 1,373, 1,685; 511, 1,211, 3,272 | 2,420; 3,934 |
| East's five returns | About as in the cuts | 75 | | | | The worst: **694, 2,070, 1,250, 6,130, 852** (1,467, 883) |
| East cut off, at 800,000 | 0.3, 1.2, 2.4 | 165 | 146, 204, 240 | 551, 1,478, 5,429 | 824, 2,960, 16,488 | The timeout, in east and central |
| The same again | 0.4, 2.2, 2.5 | 165 | 184, 368, 777 | 694, 3,951, 12,158 | 1,132, 4,371, 12,494 | The same |
| Its two returns | 0.4, 1.4, 2.4; 0.4, 2.1, 2.4 | 75 | | | | The timeout |
| East's hottest killed, at 1,200,000 | 0.5, 1.7, 2.7 | 90 | 327, 395, 395 | 578, 682, 682 | 1,116, 2,971, 2,971 | 3,667, and the timeout |

The steps of both kills in east include a false takeover of the same seconds. No node was killed at 1,600,000, since that load did not hold.
West's row leaves out one client whose host withheld 3.9 cores. It waited 4.8 s then, and up to 6.3 s at other times in that run.

At 400,000, 98.7% or more of the leases were home 15 s after each return. The returns' spans had 44,000 to 61,000 moves, with those for slow nodes. At 800,000 only 73 and 80% were home after 24 s.

## What the machines did

These are means for each node with no fault, in cores of its four. The last run's are in brackets.

| Load | Node: user, kernel | Tunnels and samplers | Withheld | Idle | Threads waiting for a core | A sync under way | To the disk | To peers | µs a request |
|---|---|---|---|---|---|---|---|---|---|
| 400,000 `day` | 0.51, 0.32 (0.46, 0.29) | 0.74 | 0.82 (0.40) | 1.5 | 0.72 | 31% of the time | 20 MB/s | 5 MB/s | 187 (171) |
| 800,000 | 0.76, 0.35 (0.66, 0.35) | 0.88 | 0.56 (0.43) | 1.4 | 1.1 | 30% | 39 MB/s | 9 MB/s | 125 (114) |
| 1,200,000 | 1.07, 0.47 | 0.85 | 0.67 (0.32) | 0.9 | 1.9 | 30% | 71 MB/s | 13 MB/s | 120 |
| 1,600,000 | 1.27, 0.48 | 0.88 | 0.55 (0.35) | 0.8 | 2.0 | 27% | 84 MB/s | 15 MB/s | 102 |
| 300,000 `night` | 0.88, 0.40 (0.72, 0.30) | 0.70 | 0.80 (0.38) | 1.2 | 1.3 | 29% | 62 MB/s | 10 MB/s | 384 (306) |
| 100,000 `marketplace` | 0.84, 0.36 | 0.75 | 0.73 | 1.3 | 1.4 | 33% | 39 MB/s | 6 MB/s | 1,080 |
| 200,000 `marketplace` | 1.44, 0.41 (1.46, 0.43) | 0.88 | 0.58 (0.25) | 0.7 | 2.0 | 22% | 57 MB/s | 8 MB/s | 830 (850) |

**The savings measured on one machine do not show here.** Crowded hosts may slow the cores that they do give, and one run cannot tell that from a regression. [The floors](time-table-0.4.md#the-least-that-a-request-could-cost) are 28 µs for `day` and 46 for `night`.

| Share of the nodes' CPU, from 15 profiles | 400,000 `day` | 1,600,000 | Its three hottest nodes | `night` | 200,000 `marketplace` |
|---|---|---|---|---|---|
| State: Pebble, evaluating and applying, the feed's history | 35% | 50% | 46% | 50% | 36% |
| Of which reading from the engine | 8% | 15% | 17% | 13% | 7% |
| Sockets and TLS | 21% | 12% | 12% | 12% | 18% |
| Taking requests and answering them, and transactions | 9% | 11% | 15% | 7% | 18% |
| Replication, Raft and the log | 10% | 10% | 9% | 11% | 8% |
| Garbage collection and scheduling | 8% | 9% | 9% | 8% | 10% |
| The driver, replicas, the keeper and the rest | 15% | 8% | 9% | 11% | 10% |

Each sample goes to its innermost package in one of these groups, which are not exactly the last run's.
At 1,600,000 the hottest nodes each served 21,000 to 22,000 reads and writes a second. Their machines' samples were 60% the node, 18% tunnels and kernel workers, and 19% idle. No function had over 6% of the node's.
A load machine that kept up was half idle, and its generator used 2.1 cores with no function over 7%. One that had fallen behind, at 1,200,000, had a fifth of its generator's samples at the return from interrupts, and its host withheld 3.8 cores.

## False takeovers and slow nodes

These spans had no fault. A *false takeover* is a timeout, by two peers or more, after which the node had 100 leases fewer. No counter has replica moves alone, so snapshots stand for them, and include those that caught a replica up.

| Load | Span | Times that a node was timed out | False takeovers | Times that a node became slow, and the leases it had | Slow nodes at the median moment | Leases moved a second | Snapshots |
|---|---|---|---|---|---|---|---|
| 400,000 `day` | 48 s | 7 (25 in 81 s) | 5 (5) | 18; 25,000 | 14 | 550 (49) | 0, and 25 in the whole run |
| Again | 23 s | 3 | 2 | 3; 4,500 | 17 | 390 | 3 |
| 800,000 | 34 s | 4 (13 in 33 s) | 2 (7) | 7; 9,600 | 15 | 400 (41) | 2 |
| Again | 20 s | 8 | 3 | 15; 23,000 | 29 | 880 | 10 |
| 1,200,000 | 42 s | 10 (26 in 26 s) | 5 (13) | 35; 48,000 | 28 | 750 (290) | 51 |
| 1,600,000 | 25 s | 6 (30 in 26 s) | 0 (8) | 3; 4,700 | 23 | 140 (490) | 19 |
| `night` | 40 s | 2 (10) | 0 (5) | 27; 44,000 | 29 | 910 (163) | 9 |
| 100,000 `marketplace` | 40 s | 14 | 3 | 13; 18,000 | 21 | 550 | 103 |
| 200,000 `marketplace` | 50 s | 14 | 1 | 23; 30,000 | 24 | 660 | 396 |

Ten of the 21 false takeovers were on machines that had lost a core or more, and seven on those that had lost under half. In six of those seven, syncs took 0.1 to 0.9 s more of that second than usual. **So disks do stall here**, which fifteen machines had not shown.
At 400,000 the signal for slow nodes was right: 19 of its 21 had lost a core or more. At 1,200,000 only 8 of 31 had, and 14 had lost under half, so there it also picks nodes that are merely full.

## Why the last ones were last

1. **A slow node keeps the leases whose other replica at home is slow too.** A node has four peers in its region. With none of them slow, a node that had been slow for 7 s held no leases in the median. With one it held 145, and 666 in the worst tenth.
   The 1.5 s with no fault was on such a node, which had lost 3.0 cores and kept 340 leases for 20 s. So was the 3.6 s of the fourth cut, on one that had lost 2.5 and held 354.
   With a sixth of the nodes slow, such pairs are common. Trials with one throttled node could not show them.
2. **After a region's loss, much of the wait comes after the takeover.** In the first cut the successors were serving after 0.8 s, and the slowest read then reached a sound node after 2.3 s in its client or in earlier attempts.
   Three nodes, two of them slow and nearly without leases, had parked requests for 1.1 to 1.2 s and refused them as overloaded. That fits [clients that pass requests through slow nodes](slow-machines.md#what-stands-in-the-way), but the logs do not follow one request.
   In the fifth cut, east's own nodes parked writes for 2 s before they answered that they were unavailable.
3. **One stall lengthens a node's timeout for a minute.** In the third cut, the late detections were all at 633 to 649 ms. One node in east had a timeout of 636 ms, after a stalled sync 42 s earlier, and had 1,807 leases again.
4. **A full node sends leases home slowly.** The return of 6.1 s was one node in central, whose host withheld only 0.1 to 0.6 core. It had 3,400 leases, used 2.0 to 2.3 cores, and wrote up to 210 MB a second.
   It gave up 100 leases a second until it was found slow, 9 s after the return, and then 2,200 in four. The return of 2.1 s had a false takeover in central, and six of its nodes became slow within 7 s.
5. **At 800,000 a survivor that cannot follow stops its ranges.** In each run one node's engine was 31 or 32 MB behind. Their hosts withheld 1.4 and 2.3 cores, and the first had three leases.
   Holders refused 492,000 and 539,000 attempts as `followers_behind`, and single commits and elections took 11 to 15 s. Still, 98% or more of the leases were held 2.5 s after the cut.
   Central's median node used 1.7 cores and had 0.7 idle. Nine or ten of its thirty were slow, which left others with over 4,000 leases in the first run.
   One slow node still had 1,044 leases 65 s after it had become slow, and the final checks that were read had timed out on it.
6. **From 1,200,000 the nodes are full, and a quarter to a third of them are slow.** No node used over 2.3 cores, and two threads waited for one on average. At 100 µs a request, 2.2 cores on each of 90 nodes would carry 2 million, with no slow node and no skew.
   Most failed requests were still in load machines that fell behind and stayed there. Two of the four at 1,600,000 had lost under 0.8 core, so [the client's cure](clients-that-fall-behind.md) is not complete.
7. **`marketplace` aborts more than it commits.** At 200,000 the nodes counted 1.24 million aborts and 0.94 million commits in 40 s, and at 100,000 they counted 3,000 and 770,000.
   Clients' first failures were `too many transactions are waiting` for a fee account, or a holder that was overloaded or silent. Three nodes had a fifth of the slow requests, and one of them took 22,000 writes a second on 2.2 cores.
   The 7.2 s at 100,000 was spent in earlier attempts of central's payments, while three of its nodes became slow. It was not traced further.

The kills' waits were traced less far. In east the slowest writes were parked for 0.7 and 1.0 s on machines that had lost 1.6 and 1.4 cores. West's were not traced.

## What to work on next

At 400,000 the machines mostly wait, and for slow machines that **moving leases within a region cannot avoid**. Above that they are short of CPU. In order of the harm seen:

1. A slow survivor in a quorum with no spare. It must acknowledge from its log and apply later, or lose its replicas.
2. A slow holder whose neighbour is slow too. Its leases could go abroad, or its replicas elsewhere. Try it with two throttled neighbours.
3. The time between a takeover and the answer, starting with requests that wait at a node that does not hold their range. Logs need to follow one request through its attempts.
4. Leases that leave a full node at 100 a second, and a signal that takes full nodes for slow ones.
5. The storm of aborts on fee accounts, which begins between 2,000 and 4,000 captures a second.
6. The state's half of the CPU.

The next run at full size should alternate two builds on the same machines. Hosts differ more between runs than builds do.
