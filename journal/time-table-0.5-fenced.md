# Where the time goes at full size: 0.5 with fenced commits

## The questions

Since [the last run](time-table-0.5-rows.md), [commits are fenced](fenced-commits.md), slow nodes are handled differently and [the storm of aborts](storm-of-aborts.md) has a cure. What do faults cost now at 400,000 requests a second? Do 800,000, 1,600,000 and `marketplace` at 200,000 hold?

## The answers

1. **Faults at 400,000 cost less, and no request failed.** A node's loss cost 0.31 to 0.74 s, against 0.63 to 1.5. East's loss cost 0.93 to 1.6 s, against 1.2 to 3.6, and its return 0.83 to 1.2 s, against 0.69 to 6.1.
2. **800,000 nearly holds through a cut.** 1,657 requests failed, against 359,000 and 439,000, and the worst wait was 6.3 s. That leaves out one starved client, as those figures do.
3. **1,600,000 does not hold.** 1,200,000 held with no fault in the 28 clients that kept up, and failed 103,000 requests in them after a node was killed.
4. **`marketplace` does not hold 200,000.** 247,000 failed, against 716,000. A trial balance afterwards added 10.8 million accounts up to zero in 85 s. 100,000 held.

**Every target for waits at full size was missed.** No node crashed, and no answer was wrong in 290 million.
Hosts withheld a little less CPU than last time, and no other build ran on these machines. So the gains are likely, but one run does not prove their size.

## Method

4ebd0ecd ran as [last time](time-table-0.5-rows.md#method), on 90 four-core machines with 30 six-core ones for the load. No load machine was exchanged. The loads ran once each on one cluster, in the order of the first table. It ended with 10 GB on the median node, and cost 203 core-hours.
Cuts lasted 15 s, and clients could still reach east's nodes. A killed or paused node came back after 6 s, or 8 s at 1,200,000. Clients of `marketplace` began up to 23 s apart, since each first opens its accounts.

Failures include the 15 s of warm-up, and waits do not. *Withheld* is in cores of a node's four: the median machine, the worst tenth and the worst. A client is *behind* if it sent half of its requests over 100 ms late. All of those had lost 2.7 to 3.8 of their six cores.

## Single requests

The limit is one round trip within the region for a balance. A post adds the round trip to the nearest other region and one sync. The figures are the median client's, over the whole run with its faults, and the last run's are in brackets.

| Load | Withheld, with no fault | Balance: typical, slowest 1% | Post: typical, slowest 1% | Worst wait with no fault: median client, worst that kept up | Failed in clients that kept up | Clients behind, and their failures |
|---|---|---|---|---|---|---|
| The limit | | 2 ms | 33 ms, or 48 in west | | | |
| 400,000 `day`, 240 s | 0.5, 1.3, 2.5 (0.7, 1.6, 2.5) | 8, 72 ms (8, 100) | 61, 199 ms (64, 252) | 0.63, 1.1 s in 48 s (1.5) | 0 of 96 million | 0 |
| 800,000, 70 s | 0.6, 1.6, 2.6 (0.4, 1.3, 2.4) | 17, 364 ms (14, 1,482) | 90, 559 ms (94, 4,701) | 0.86, 3.3 s | **1,657** of 56 million | 1; 232,000 |
| 200,000 `marketplace`, 40 s | 0.4, 1.2, 2.6 (0.4, 1.4, 2.6) | 20, 535 ms (23, 5,040) | 724 ms, and the timeout (938) | The timeout | **247,000** of 8 million | 0 |
| 1,600,000, 45 s | 0.3, 1.2, 2.7 (0.3, 1.8, 2.6) | 44, 1,266 ms (22, 423, in 25 s) | 178, 8,637 ms (147, 1,156) | The timeout | **607,000** of 72 million (47,000 of 40) | 6; 4.2 million |
| 1,200,000, 50 s | 0.4, 1.3, 2.7 (0.5, 1.5, 2.7) | 21, 322 ms (16, 496) | 113, 710 ms (121, 2,018) | 0.80, 3.0 s | **103,000** of 60 million (79,000) | 2; 1.2 million |
| 100,000 `marketplace`, 35 s | 0.5, 1.6, 2.7 (0.5, 2.1, 2.6) | 6, 67 ms (5, 60) | 224, 570 ms (189, 1,016) | 1.3, 1.9 s (7.2) | 0 of 3.5 million | 0 |

The final checks did not finish in five clients at 1,600,000, nor in 24 of `marketplace` at 200,000, whose captures still got no answer within 10 s. The legs of the other six added up to zero. So did those of all 30 at 100,000, which were 2.2 million.
The trial balance ran with no load. One node used 2.3 cores for it, and no other over 0.3.

## Faults

Times are in ms. The steps count from the holder's last heartbeat, for each successor's slowest range, and give half of the successors, 90% and the last. The waits are those of the median and the worst client of the hit region, or of east and central for a return and at 800,000.
The limits are the last run's.

| Fault, at 400,000 unless said | Withheld | Limit | Detected | Elected | Serving | Waits | The worst afterwards |
|---|---|---|---|---|---|---|---|
| West's hottest node killed | 0.4, 1.5, 2.4 | 135 | 67, 91, 91 | 139, 187, 187 | 220, 283, 283 | 362, **740** | 769 at its return, and **1,690** about 20 s later |
| Central's hottest paused | 0.4, 1.5, 2.5 | 90 | 106, 110, 110 | 187, 266, 266 | 255, 489, 489 | 505, **617** | 258 once it woke |
| East's hottest killed | 0.4, 1.5, 2.5 | 90 | 54, 61, 61 | 126, 129, 129 | 186, 198, 198 | 295, **307** | 313 at its return |
| East cut off, 1 | 0.3, 1.4, 2.5 | 165 | 116, 207, 334 | 262, 1,059, 1,318 | 369, 1,134, 1,453 | 1,553, **1,643** | **1,428** later in the cut |
| 2 | 0.2, 1.7, 2.3 | 165 | 105, 167, 196 | 232, 326, 379 | 328, 449, 557 | 847, **934** | **1,567** |
| 3 | 0.3, 1.4, 2.5 | 165 | 106, 130, 179 | 278, 335, 380 | 388, 470, 511 | 903, **976** | 705 |
| East's three returns | 0.3, 1.5, 2.4 | 75 | | | | About 560; **1,150, 976, 833** | |
| East cut off, at 800,000 | 0.5, 1.6, 2.6 | 165 | 145, 191, 285 | 353, 542, 887 | 645, 975, 1,076 | 3,692, **6,348** | |
| Its return | 0.5, 1.5, 2.6 | 75 | | | | 1,893, **6,212** | |
| East's hottest killed, at 1,200,000 | 0.3, 1.5, 2.6 | 90 | 130, 197, 613 | 366, 421, 719 | 635, 2,027, 4,734 | 2,368, and **the timeout** | One range's election took 8 s |

At 400,000, 99.4% or more of the leases were home 15 s after each return. At 800,000, 91% were.

## What the machines did

These are means for each node with no fault, in cores of its four. The last run's are in brackets.

| Load | Node: user, kernel | Tunnels and samplers | Withheld | Idle | Threads waiting for a core | A sync under way | To the disk | To peers | µs a request | Slow nodes | Leases moved a second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 400,000 `day` | 0.51, 0.32 | 0.79 | 0.65 (0.82) | 1.6 | 0.6 | 30% of the time | 20 MB/s | 5 MB/s | 187 (187) | 7 (14) | 285 (550) |
| 800,000 | 0.75, 0.36 | 0.81 | 0.73 (0.56) | 1.3 | 1.1 | 33% | 37 MB/s | 9 MB/s | 125 (125) | 16 (15) | 845 (400) |
| 1,200,000 | 1.07, 0.43 | 0.88 | 0.57 (0.67) | 1.0 | 1.6 | 28% | 78 MB/s | 13 MB/s | 117 (120) | 15 (28) | 734 (750) |
| 1,600,000 | 1.27, 0.55 | 0.85 | 0.52 (0.55) | 0.8 | 2.0 | 29% | 91 MB/s | 16 MB/s | 115 (102) | 17 (23) | 503 (140) |
| 100,000 `marketplace` | 0.81, 0.34 | 0.76 | 0.71 (0.73) | 1.4 | 1.3 | 33% | 33 MB/s | 6 MB/s | 1,050 (1,080) | 16 (21) | 1,110 (550) |
| 200,000 `marketplace` | 1.33, 0.42 | 0.96 | 0.54 (0.58) | 0.7 | 2.0 | 26% | 50 MB/s | 10 MB/s | 985 (830) | 12 (24) | 788 (660) |

**A request costs what it did.** [The floor](time-table-0.4.md#the-least-that-a-request-could-cost) for `day` is 28 µs. The costs count only requests that were answered.

| Share of the nodes' CPU, from 15 profiles | 400,000 `day` | 1,600,000 | 200,000 `marketplace` |
|---|---|---|---|
| State: Pebble, evaluating and applying, the feed's history | 31% | 48% | 31% |
| Sockets and TLS | 22% | 12% | 18% |
| Taking requests and answering them, and transactions | 12% | 11% | 24% |
| Replication, Raft and the log | 12% | 11% | 8% |
| Garbage collection and scheduling | 8% | 10% | 11% |
| The driver, replicas, the keeper and the rest | 15% | 8% | 9% |

The groups are not exactly the last run's.

## Why the last ones were last

1. **With a region away, a hiccup between two neighbours costs 1.5 s.** In the first and second cuts, two nodes in central timed each other out, and heard each other again within 140 ms. Their hosts had withheld 0.7 core at most, and their syncs were as usual.
   About 500 and 750 ranges then had no lease. In the slowest, the wait for a turn to campaign took 0.3 to 0.6 s, the election 0.4 to 0.5 s and the commit up to 0.2 s. Such an election usually takes 60 ms.
2. **A first campaign that fails costs a second.** In the first cut, 83 ranges of one successor campaigned again, and were elected after 1.1 to 1.2 s. That machine had lost 0.1 core. The logs do not say why the first try failed.
3. **Clients find the successor late.** In the other two cuts every range was served after 0.56 s, but requests waited 0.9 s. Four of the slowest were read. They spent about 0.3 s on the lost holder, and three then spent 0.3 to 0.5 s with no answer from a node in east or west.
4. **Slow machines make the tail with no fault.** The slowest requests had waited on hosts that withheld 2.0 to 2.5 cores. West's hottest node was such a one, and the 1.7 s came after it had restarted and taken its leases back. It was found slow only 21 s after its start.
   Seven takeovers in the 240 s had no fault behind them, and one of those was in the first 48 s.
5. **A full node keeps its leases.** At 800,000 the takeover was done in 1.1 s, and no attempt was refused as `followers_behind`, against half a million. But three nodes in central stayed at 2.1 to 2.2 cores, which is all that these machines give, with 2,400 to 3,000 leases.
   They were not marked slow, and delayed 3,400 to 5,600 requests a second each. Central's median node used 1.7 cores, and seven of its thirty were slow.
6. **From 1,200,000 many nodes are full.** After the kill, 25 used two cores or more, and 43 did at 1,600,000. Nearly all of the 103,000 failures were in the two clients that had east's and west's hottest merchants. In east, that range's successor was full, and gave a request no answer for 8 s.
7. **`marketplace` commits about 31,000 transactions a second, of about 37,000 that are asked for.** That rate stayed level, so the storm no longer feeds on the commits. But aborts grew from 5,000 to 25,000 a second.
   One node in each region took 14,000 to 15,000 writes a second on 2.2 cores, and still held 600 to 1,600 leases. Those are presumably the fee accounts' holders, since every client's first failure was a capture.

## What to tune next

In order of the harm seen:

1. The fee account's holder. It should give up its other leases, and a capture that will be refused there should cost nothing elsewhere.
2. Full nodes that are not slow. They fail 800,000 in a cut and 1,200,000 after a kill, while their regions have idle cores.
3. A short silence between two of three survivors. It is the likeliest cause of the waits on [1,005 nodes](a-thousand-nodes.md#1005-nodes) too. One machine can show it, with a region cut off and one link held for 150 ms.
4. The second that follows a failed first campaign, and the 0.4 s between a takeover and the client's answer.
5. Leases that go back to a machine that is still slow, and the hundreds that move each second with no fault.
6. The state's half of the CPU, without which 1,600,000 does not fit.
7. The trial balance, which runs on one node's cores.
