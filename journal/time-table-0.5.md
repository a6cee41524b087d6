# Where the time goes at full size: on the way to 0.5

## The questions

Since [0.4](time-table-0.4.md) the store has its own Raft, cohorts in the keeper, timeouts of 100 ms for busy nodes, leases that go home in one move, a fair client, and ledger calls that the holder evaluates.
One machine cannot run ninety loaded nodes, and its nodes do not stall one at a time. That leaves three questions:

1. Do timeouts of 100 ms churn leases on noisy machines?
2. What are the waits for a node's failure, a region's loss and its return?
3. Where is the new limit?

The smallest cluster that answers them is the intended one, laid out as for 0.4.

## The answers

1. **Yes.** With no fault, a node lost 100 leases or more to a false timeout every 14 s at 400,000 requests a second, and every 2 to 5 s at higher rates. Over half of those were on machines whose hosts withheld little.
2. A node's failure cost 0.34 to 0.94 s. **A region's loss cost 2.4 and 3.9 s, which is worse than 0.4's 1.6.** Its return cost 1.5 and 0.9 s, against 2.8.
3. **No higher load was held.** 800,000 a second still fails requests in a region's loss, and from 1,200,000 the load machines give way before the nodes do.

Every target for waits at full size was missed, except that the pause's own wait was 0.34 s. The slow machines of two clusters differ, so one run of each does not show what a change gained or lost.

## Method

f1058f38 ran on 90 four-core machines, with 30 more for the load: 120,000 ranges, nine million merchants, TLS, default settings, and round trips of 30, 75 and 45 ms. Each region had ten clients, with a timeout of 10 s.
The loads ran on one cluster, each with a new seed: 400,000 `day`, 800,000, 1,600,000, 1,200,000, `night`, 400,000 again, and `marketplace`. It began empty, and ended with 15 GB on the median node. [test/bench/machines](../test/bench/README.md#separate-machines) has the scripts.

No node crashed, and no answer was wrong in 315 million. Every run reconciled its merchants, except `marketplace`, in which 29 of the 30 clients could not finish their final checks.

These machines are harsher than real ones, and about as harsh as 0.4's. Tunnels and the samplers took about 0.8 core of each, and a round trip within a region was 2 ms at best.
At 400,000 the hosts withheld 0.25 core from the median machine, 1.0 from the worst tenth and 2.6 from the worst. For 0.4 that was 0.2, 1.0 and 2.3.

The first two cuts were made with routes, and reached every machine within 0.15 s, where 0.4's took up to 3.6 s. A route also makes a new connection fail at once.
So the run at 400,000 was repeated with the network itself dropping packets, as for 0.4. That cut's worst wait was longer still.

## Single requests

The limit is one round trip within the region for a balance. A post adds the round trip to the nearest other region and one sync. The figures are the median client's, over the whole run with its faults, and 0.4's are in brackets.

| Load | Balance: typical, slowest 1% | Post: typical, slowest 1% | Worst wait with no fault | Failed |
|---|---|---|---|---|
| The limit | 2 ms | 33 ms, or 48 in west | | |
| 400,000 `day` | 4, 62 ms (4, 75) | 47, 216 ms (47, 251) | 1.5 s in 81 s (1.2, and 2.3 at first) | 0 of 80 million (0) |
| The same again | 6, 67 ms | 57, 223 ms | 0.72 s in 16 s | 0 of 24 million |
| 800,000 `day` | 9, 335 ms (10, 520) | 68, 731 ms (75, 710) | 2.3 s (1.9) | 3,440 of 80 million, in 15 clients during the cut (42,902, in one) |
| 1,200,000 `day` | 11, 179 ms (11, 295) | 76, 374 ms (76, 461) | 15 s, or 3.4 in the clients that kept up (11) | **2.0 million of 54**, in three clients (19,424, in two) |
| 1,600,000 `day` | 16, 258 ms | 91, 501 ms | 13 s, or 4.8 in the clients that kept up | 10.2 million of 72, in eight clients |
| 300,000 `night` | 4, 58 ms (5, 55) | 51, 273 ms (56, 256) | **3.0 s** (1.1, and 2.4 at first) | 0 of 12 million (0) |
| 200,000 `marketplace` | 26, 1,391 ms | 689 ms, and the timeout | The timeout | 348,000 of 6.0 million, in every client |

The runs at 1,200,000 and 1,600,000 had a kill, which 0.4's did not, but every client that failed at 1,200,000 had fallen behind before it. West had no very slow machine in the first run. Its slowest 1% were 24 ms for balances and 113 for posts, and its worst wait with no fault was 0.38 s.

## Faults

Times are in ms. Each cell has when half of the machines had finished, when 90% had, and when the last had. The steps count from the holder's last heartbeat, for each successor's slowest range.
The limit is three round trips to the nearest majority: one that a promise must span, one to elect and one to commit. A hand-over needs one. The waits are those of the hit region's clients, and of central's too for a return.

| Fault | Limit | Detected | Elected | Serving | The clients' worst waits | 0.4: serving; waits |
|---|---|---|---|---|---|---|
| East's hottest node killed, at 400,000 | 90 | 142, 142, 142 | 198, 235, 235 | 260, 425, 425 | 847, 936, **936** | 424, 451, 451; 480, 586, 841 |
| Central's hottest paused | 90 | 112, 134, 134 | 162, 183, 183 | 232, 239, 239 | 246, 339, **339** | |
| West's hottest killed | 135 | 166, 167, 167 | 326, 335, 335 | 408, 425, 425 | 379, 414, **414** | For an ordinary node: 448, 471, 471; 494, 513, 513 |
| East cut off | 165, with the clients' 30 | 114, 151, 315 | 432, 693, 1,256 | 875, 1,373, 1,685 | 2,151, 2,420, **2,420** | 797, 1,035, 1,096; 1,429, 1,490, 1,589 |
| The same again | 165 | 117, 160, 227 | 390, 688, 2,937 | 511, 1,211, 3,272 | 2,390, 3,934, **3,934** | |
| East's return | 75 | | | Each node had 1,000 leases back after 3.7, 8.7 and 12 s | 994, 1,276, **1,467** | 6, 13 and 55 s; 2,524, 2,645, 2,768 |
| The same again | 75 | | | | 578, 758, **883** | |
| East cut off, at 800,000 | 165 | 150, 467, 842 | 783, 2,150, 2,345 | 1,263, 2,316, 2,671 | 10,001, 10,006, **10,006**, and the same in central | 1,146, 1,504, 2,118; 3,526, 4,823, 10,641 |
| East's return, at 800,000 | 75 | | | 12, 24 and 73 s | 1,638, 1,958, **2,056** | 21, 50 and 66 s; 2,113, 7,686, 7,867 |
| A node in east killed, at 1,200,000 | 90 | | | | 1,299, 3,122, **3,122** | |
| East's hottest killed, at 1,600,000 | 90 | | | | 2,863, 3,915, **3,915** | |

The last two rows leave out the clients that had fallen behind, and the steps, which the logs mix with those of false timeouts.
East's waits were already 0.76 s for requests sent 0.3 s before its node was killed, when one of its machines had lost 2.6 cores. Five seconds after the pause, another slow machine made central wait 0.80 s.

**Leases now go home in one move.** All 40,000 were home after 15 s and 40,184 moves, where 0.4 made 62,000. At 800,000, 99.7% were home after 35 s and 60,000 moves, where 0.4 made 120,000.

## What the machines did

These are means for each node with no fault, in cores of its four. 0.4's are in brackets.

| Load | Node: user, kernel | Tunnels and samplers | Withheld | Idle | Threads waiting for a core | A sync under way | To the disk | To peers |
|---|---|---|---|---|---|---|---|---|
| None | 0.13 together (0.14) | 0.19 | 0.22 | 3.6 | 0.03 | 1% of the time | 1 MB/s | |
| 400,000 `day` | 0.46, 0.29 (0.51, 0.26) | 0.79 | 0.40 (0.37) | 1.9 | 0.48 (0.45) | 25% | 21 MB/s | 5 MB/s |
| 800,000 `day` | 0.66, 0.35 (0.80, 0.38) | 0.90 | 0.43 (0.38) | 1.6 | 0.87 (1.1) | 27% | 38 MB/s | 9 MB/s |
| 1,200,000 `day` | 0.90, 0.39 (1.05, 0.46) | 0.92 | 0.32 (0.26) | 1.4 | 1.2 (1.4) | 25% | 74 MB/s | 13 MB/s |
| 1,600,000 `day` | 1.03, 0.47 | 0.89 | 0.35 | 1.2 | 1.5 | 25% | 83 MB/s | 16 MB/s |
| 300,000 `night` | 0.72, 0.30 (0.85, 0.33) | 0.79 | 0.38 (0.44) | 1.7 | 0.73 (0.9) | 25% | 56 MB/s | 10 MB/s |
| 200,000 `marketplace` | 1.46, 0.43 | 1.08 | 0.25 | 0.8 | 2.0 | 21% | 69 MB/s | 11 MB/s |

A `day` request cost the nodes 171 µs at 400,000 (173), and 114 at 800,000 (133). A `night` request cost 306 (354). [The floors](time-table-0.4.md#the-least-that-a-request-could-cost) are 28 and 46.
The two highest loads did not all reach the nodes, so their rows understate the cost. A client with its generator cost 72 µs a request at 400,000 (74), and 49 at 800,000.

| Share of the nodes' CPU, from 17 or 18 nodes' profiles | 400,000 `day` | 1,200,000 `day` | `night` | East's return | `marketplace` |
|---|---|---|---|---|---|
| State: Pebble, evaluating and applying, compaction, the feed's history | 32% | 51% | 47% | 35% | 40% |
| Sockets and TLS | 20% | 14% | 14% | 19% | 19% |
| Taking requests and answering them | 13% | 10% | 10% | 11% | 16% |
| Replication, Raft and the log | 17% | 12% | 15% | 17% | 9% |
| Garbage collection, scheduling and huge pages | 11% | 8% | 7% | 11% | 11% |
| Replicas, the keeper and the allocator | 6% | 4% | 6% | 6% | 5% |

Each sample goes to its innermost package in one of these groups. They are not exactly 0.4's groups, so small differences mean nothing.

## False timeouts

These spans had no fault. A *false takeover* is a timeout, by two peers or more, after which the node had 100 leases fewer. Nobody counted timeouts for 0.4.

| Load | Span | Times that a node was timed out | False takeovers | Leases taken over a second | Leases moved a second | Times that a node began to shed |
|---|---|---|---|---|---|---|
| 400,000 `day` | 81 s | 25 | 5 | 30 | 49 (48) | 5 |
| The same again | 18 s | 3 | 2 | 54 | 61 | 0 |
| 800,000 `day` | 33 s | 13 | 7 | 195 | 41 (306) | 5 |
| 1,200,000 `day` | 26 s | 26 | 13 | 414 | 290 (701) | 4 |
| 1,600,000 `day` | 26 s | 30 | 8 | 367 | 490 | 14 |
| 300,000 `night` | 40 s | 10 | 5 | 79 | 163 (210) | 1 |

In the median of those 40 the node lost 700 leases, and a peer heard it again 19 ms after the first had given up. In none did that take over 106 ms. The successors usually served within 0.2 to 0.5 s, and balancing then moved the leases back.

- **We had expected the hosts to cause them, and only 15 were on machines that had lost a core or more.** Hosts slow a machine down, and seldom freeze it. In the first span a core was 100 ms late three times, on two machines.
- **Twenty-two were on machines that had lost under half a core.** In the median of those seconds the node used 2.0 cores, had 2.6 threads waiting for one, and wrote 160 MB a second, which is twice the highest mean above.
  That looks like a flush or a compaction delaying the node's own heartbeats. Whether they waited for a core or for a sync was not traced.

## Why the last ones were last

1. **With no fault, two slow machines still make most of the tail.** At 400,000 they had 56% of the slow requests, which are those of 250 ms or more, and had lost 2.6 and 2.0 cores. The longest stage was most often a write's running.
   Shedding is too slow for them. The worse one said after 21 s that it was giving leases away, and a minute later still had 941 of its 1,285. The 3.0 s on `night` was another machine, which had lost 2.7 cores.
2. **A region's loss leaves three replicas, so each range waits for its slowest.** In the first cut, 79% of the leases were served 0.6 s after it, and only 84% at 1.0 s.
   Three survivors, which had lost 1.5 to 2.3 cores, gave all their peers in east a timeout of 750 ms, and one slow node in east had 250 ms from everybody. By the layout, those four have a part in about 8,000 ranges, and 8,500 were late.
   The median successor waited for promises until 756 ms. Two survivors did the same in the repeat, and five at 800,000, of which two had lost under half a core.
   That fits the rule by which a node that has been deaf gives everybody 750 ms, since being deaf takes four intervals, and an interval is now 15 ms. The logs do not say which rule applied.
   The five last successors were one slow machine and the four in central that share its ranges, whose commits took 0.4 to 0.5 s. Requests waited another 0.7 s beyond the last logged takeover, and that was not traced.
   In the repeat, a few ranges of one slow successor came last: one waited 2.7 s for its turn, and another 1.7 s for a second campaign.
3. **At 800,000 the same slow machine held up writes for ten seconds.** It had lost 2.5 cores, and its syncs took 42 ms. Its four neighbours' writes took 176 to 320 ms to replicate, where the rest of central's took 65 to 106.
   Holders refused 192,000 attempts as `followers_behind`. Fifteen of central's 30 nodes began to shed, though all were about as busy, and 20,000 leases moved during the cut. No move takes a slow replica out of a quorum that needs it.
4. **From 1,200,000 the load machines give way, and mostly stay behind.** The three that failed at 1,200,000 had lost 0.8 to 1.8 cores to their hosts. Of the eight at 1,600,000, three had lost under 0.2.
   Each had about half a core idle, and in all but one the slowest 1% of calls began 7 s late or more. One used 2.6 cores to answer 30,000 requests a second, while its like in another region used 1.8 for 51,000.
   So a client that has fallen behind costs more for each request. The sender had most of the time of 79 and 91% of slow requests. The nodes had 1.2 cores idle, and **their own limit was not found**.
5. **`marketplace` waits for its fee accounts.** At 200,000 requests a second each gets 4,000 captures. Most sampled failures were `too many transactions are waiting` for one of them, and the same queue stopped 24 of the final checks.
   The nodes served 590,000 reads and writes a second for those 200,000 requests, at 850 µs a request.

## What to work on next

The machines still mostly wait, and now chiefly for **the slowest replica of a quorum that has no spare**. In order of the waits that they caused:

1. A region's loss. [On thirty better machines](region-loss-with-short-timeouts.md) it was quicker than in 0.4, so repeat it beside a very slow survivor, and find whether shedding then does harm. Four fifths of the ranges were already served within 0.6 s.
2. A slow holder, which should lose its leases in a second or two, and not keep most of them for a minute.
3. Heartbeats that a node's own bursts of writing delay. Until then the short timeout costs a false takeover every few seconds under load.
4. A client that recovers from falling behind. Measuring the nodes beyond 1,200,000 also needs more load machines, or larger ones.
5. Captures on one account. The state's share of the CPU, which is half at high loads, comes after all of these.
