# Where the time goes at full size: the last build of 0.5

## The questions

Since [the last run](time-table-0.5-fenced.md), the rules for elections, hiccups and full nodes have changed, and so has a client's start. What do faults cost now at 400,000 requests a second?
Do 800,000 through a region's loss, `marketplace` at 200,000, and 1,200,000 or 1,600,000 through a kill hold? How long do 10,000 clients that start together wait?

The run was built without cgo by mistake, and its nodes stalled. So a control asks whether the default build stalls on the same kind of machines.

## The answers

1. **The run does not show what the default build does, because it was built with `CGO_ENABLED=0`.** That was a mistake, and there was no budget for another. Its nodes [stalled 83 times](#the-stalls), for 0.75 to 3.3 s. The last run's figures remain the sounder ones.
2. **At 400,000 no request failed, and every target for waits was missed.** A node's loss cost 0.36, 0.45 and 0.61 s. East's loss cost 0.69, 0.83 and 1.9 s, and its return 0.99 to 1.5 s. The worst wait was 3.4 s, in a stall during a cut.
3. **800,000 failed 1,162 requests in a cut**, against 1,657, and the worst wait was 6.9 s.
4. **`marketplace` does not hold 200,000.** 6.5% failed in 60 s, against 3% in 40 s. **Its money was not checked**, since no client finished its final checks and no trial balance was run.
5. **1,200,000 failed 7,954 with no fault, and 1,600,000 failed 199,000 through a kill.**
6. **10,020 clients started together on the idle cluster, and none failed.** The first answer took 1.8 s at the median and 3.1 s at worst.

No node crashed, and no answer was wrong in 282 million. Every merchant of `day` was reconciled, except 10,327 in one client at 1,600,000.

## Method

e98ade3e ran as [last time](time-table-0.5-fenced.md#method), on 90 four-core machines with 30 six-core ones for the load, with new seeds. The loads ran once each on one cluster, in the order of the first table, with the new clients before 1,600,000. It ended with 10 GB on the median node.
It cost 156 core-hours, a rehearsal 2 and the control 7. `init` took 7.6 s. These things differ from last time, besides the build:

- **Hosts withheld about a third as much**, and no client was behind, so no figure leaves one out. Tunnels and samplers took 0.2 to 0.4 core more.
- **One timed script ran the loads**, 30 to 65 s apart, so each may have met the compactions of the one before.
- **A fault hit the holder of the region's hottest range**, and not its busiest node. Each node of the region asked itself whether it held that lease. Twice none did, and nothing was killed: in west at 400,000, and in east at 1,200,000. A second load of 400,000 was added for west's kill.
- **From `marketplace` on, a probe synced a file of its own** ten times a second on each node.

Failures include the 15 s of warm-up, and waits do not. *Withheld* is in cores of a node's four: the median machine, the worst tenth and the worst.

## The stalls

Nodes said 84 times that their disks made no progress, against nine times in the last run. One had just been paused. Twenty stalls fell in the first load's 207 s, and none in the last load's 45 s.

The first guess was the hosts' disks, and it was wrong. In the 53 stalls that the probe ran beside, none of its syncs took 0.4 s. The node's own syncs took no longer either.
Instead, in the median stall the node used 1.1 s more of kernel time and grew by 330 MB. Five stalls fell partly within a profile, and each has 0.4 to 0.7 s in Pebble's `newMemTable`. Of the 86 other nodes that were profiled beside four of them, only one has over 0.1 s there.
Without cgo, Pebble takes a write buffer from Go's heap, which clears all of it at once while writes wait. That is presumably slow only where the hypervisor must first supply the memory. With cgo, `calloc` maps it, and its pages are touched as they fill.

The control ran both builds of e98ade3e side by side, each on nine such machines, with 12,000 ranges and 30,000 `night` a second for 150 s. Nothing failed.

| Build | Withheld, on average | Stalls | Worst wait | Cores a node | Peak memory | Nodes that grew by over 250 MB in a second |
|---|---|---|---|---|---|---|
| The default | 0.34 | 0 | 0.56 s | 0.94 | 1.6 GB | 1, by 271 |
| Without cgo | 0.23 | 1 | 1.06 s | 0.99 | 2.8 GB | 3, by up to 633 |

One stall against none proves little, so the evidence is the profiles. The mistake also helped: the larger heap brought the collector's marking down to 1% of the CPU at 1,600,000 and in `marketplace`, from 6%.
Go leaves cgo out silently where there is no C compiler, and when it cross-compiles. The manual did not say that this matters, and [now does](../docs/operations.md#bring-up).

## Single requests

The limit is one round trip within the region for a balance. A post adds the round trip to the nearest other region and one sync. The figures are the median client's, over the whole load with its faults. The last run's are in brackets, without its starved clients.

| Load | Withheld, with no fault | Balance: typical, slowest 1% | Post: typical, slowest 1% | Worst wait with no fault: half of the clients, 90%, the last | Stalls | Failed |
|---|---|---|---|---|---|---|
| The limit | | 2 ms | 33 ms, or 48 in west | | | |
| 400,000 `day`, 207 s | 0.1, 0.5, 2.5 | 5, 34 ms (8, 72) | 51, 173 ms (61, 199) | 1.0, 1.6, **2.2 s** in 52 s (1.1) | 20 | 0 of 83 million |
| 800,000, 65 s | 0.1, 0.4, 1.8 | 10, 281 ms (17, 364) | 80, 459 ms (90, 559) | 0.60, 1.5, 1.8 s in 20 s (3.3) | 8 | **1,162** of 52 million (1,657) |
| 200,000 `marketplace`, 60 s | 0.3, 0.4, 1.0 | 37, 2,734 ms (20, 535) | 1,336 ms, and the timeout (724) | The timeout | 12 | **785,000** of 12 million (247,000 of 8) |
| 1,200,000, 45 s | 0.1, 0.3, 0.9 | 13, 383 ms (21, 322) | 101, 818 ms (113, 710) | 3.0, 8.1 s, and the timeout | 8 | **7,954** of 54 million (103,000, with a kill) |
| 1,600,000, 40 s | 0.1, 0.3, 1.0 | 30, 841 ms (44, 1,266) | 169, 2,902 ms (178, 8,637) | 1.8, 8.4 s, and the timeout | 10 | **199,000** of 64 million (607,000, with no kill) |
| 400,000 again, 45 s | 0.1, 0.6, 2.4 | 5, 26 ms | 47, 101 ms | 0.44, 0.59, **0.79 s** in 24 s | 0 | 0 of 18 million |

Quieter hosts could explain every gain here, and the stalls every loss. So the run says nothing certain about the changes since the last one.

## Faults

Times are in ms. The steps count from the holder's last heartbeat, for each successor's slowest range, and give half of the successors, 90% and the last. The waits are those of the median and the worst client of the hit region, or of east and central for a return and after a cut. A dagger (†) marks a wait that a stall may have caused.

| Fault, at 400,000 unless said | Withheld | Limit | Detected | Elected | Serving | Waits | The worst afterwards |
|---|---|---|---|---|---|---|---|
| Central's holder paused | 0.0, 0.3, 2.4 | 90 | 116, 162, 162 | 170, 289, 289 | 228, 541, 541 | 481, **607** | 915† while it slept, and 359 once it woke |
| East's killed | 0.0, 0.8, 2.6 | 90 | 112, 114, 114 | 185, 187, 187 | 247, 257, 257 | 438, **451** | 983† after its return |
| West's killed, in the last load | 0.1, 0.5, 1.9 | 135 | 184, 186, 186 | 266, 278, 278 | 330, 352, 352 | 312, **364** | 779 after its return |
| East cut off, 1 | 0.0, 0.2, 1.6 | 165 | 117, 158, 264 | 315, 614, 767 | 457, 709, 853 | 1,043, **1,928** | **3,374†** |
| 2 | 0.0, 0.2, 1.0 | 165 | 112, 246, 252 | 223, 337, 363 | 336, 454, 569 | 693, **830** | 820 |
| 3 | 0.0, 0.2, 0.4 | 165 | 104, 161, 200 | 224, 270, 322 | 329, 410, 417 | 523, **691** | 565 |
| East's three returns | 0.1, 0.4, 1.1 at most | 75 | | | | 772†, **1,076**; 903†, **985†**; 1,380†, **1,522†** | |
| East cut off, at 800,000 | 0.1, 0.3, 2.3 | 165 | 124, 171, 193 | 250, 468, 1,731 | 438, 659, 1,880 | 2,230, **3,920** | **5,942†** |
| Its return | 0.1, 0.5, 1.5 | 75 | | | | 1,861†, **6,865** | |
| Central's killed, at 1,600,000 | 0.2, 0.3, 2.2 | 90 | 66, 217, 262 | 374, 604, 893 | 658, 918, 1,375 | 4,400, and **the timeout** | Two ranges took 5.5 s |

At 400,000, over 99.9% of the leases were home 15 s after each return. At 800,000, 97.5% were. The first cut reached some machines up to 0.49 s late, and the others reached all within 0.07 s.

| The worst wait at 400,000, in s | The run before last | The last run | This one, without cgo | Target |
|---|---|---|---|---|
| No fault | 0.7 to 1.5 | 1.1 | 0.79, and 2.2† | 0.35 |
| A node's loss | 0.63 to 1.5 | 0.31, 0.62, 0.74 | 0.36, 0.45, 0.61 | 0.35 |
| A region's loss | 1.2 to 3.6 | 0.93, 0.98, 1.6 | 0.69, 0.83, 1.9, and 3.4† later in it | 0.6 |
| Its return | 0.69 to 6.1 | 0.83, 0.98, 1.2 | 0.99†, 1.1, 1.5† | 0.35 |

## What the machines did

These are means for each node with no fault, in cores of its four. The last run's are in brackets. The costs count only requests that were answered, over the time until the last answer.

| Load | Node: user, kernel | Tunnels and samplers | Withheld | Idle | Threads waiting for a core | A sync under way | To the disk | To peers | µs a request | Slow nodes | Leases moved a second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 400,000 `day` | 0.51, 0.40 | 1.00 | 0.19 (0.65) | 1.8 | 0.6 | 26% of the time | 21 MB/s | 5 MB/s | 204 (187) | 3 (7) | 389 (285) |
| 400,000 again | 0.54, 0.28 | 1.02 | 0.22 | 1.9 | 0.6 | 29% | 21 MB/s | 5 MB/s | 185 | 2 | 141 |
| 800,000 | 0.74, 0.38 | 1.19 | 0.17 (0.73) | 1.4 | 1.1 | 28% | 36 MB/s | 9 MB/s | 126 (125) | 4 (16) | 626 (845) |
| 1,200,000 | 1.03, 0.52 | 1.23 | 0.14 (0.57) | 1.0 | 2.0 | 28% | 74 MB/s | 13 MB/s | 118 (117) | 10 (15) | 536 (734) |
| 1,600,000 | 1.17, 0.52 | 1.23 | 0.18 (0.52) | 0.8 | 2.1 | 27% | 96 MB/s | 17 MB/s | 101 (115) | 10 (17) | 411 (503) |
| 200,000 `marketplace` | 1.38, 0.46 | 1.19 | 0.34 (0.54) | 0.6 | 2.3 | 25% | 54 MB/s | 10 MB/s | 1,030 (985) | 10 (12) | 686 (788) |

**A request costs about what it did.** [The floor](time-table-0.4.md#the-least-that-a-request-could-cost) for `day` is 28 µs. At 400,000 the machines mostly wait for round trips. A node seldom gets more than 2.1 cores, since the tunnels take the rest.

## Why the last ones were last, and what stands in the way

1. **No fault, 0.35 s.** In the load with no stall, the slowest requests had waited 0.32 s for a node whose host withheld 2.2 cores. They were then parked for 0.45 s on other nodes, although no lease was taken over. So one such machine in 90 is enough to miss the target.
2. **A stalled state engine is found only after 0.75 s.** Its log still syncs, so its heartbeats go on until `health.Silence`. The takeovers of such nodes were detected after about 740 ms, and with no cut the median successor served after 830 to 1,030. A killed node's take 250 to 350. That rule is the same in every build.
3. **A node's loss, 0.35 s.** Detection took 0.11 to 0.19 s, and the election and first commit 0.11 to 0.15 s more for the median successor. That leaves no room. One successor took 0.54 s after the pause. In east, all served after 0.26 s, and the worst request still took 0.45 s.
4. **A region's loss, 0.6 s.** Every range was served after 0.42 and 0.57 s in the two clean cuts, and the worst requests came 0.27 s later. Last time that gap was 0.4 s.
   The first cut was uneven, and came 2.5 s after three nodes had been timed out for no known reason. A request then got no answer for a second from a node in central. That was not traced.
5. **With a region away, one stalled node stops ranges that it does not hold.** They have no other majority. A stall of 2.3 s left 5,333 ranges without a lease. After it ended, they took another 1.3 to 1.5 s to serve, about half of it in waiting for a turn to campaign.
6. **A return, 0.35 s.** Each return met a stall. Before those came, the worst waits in the first two were 1.1 and 0.85 s. Both times the slowest writes had been running for 0.7 to 0.8 s on one node in central, which used 1.7 to 1.8 cores and had not been timed out.
7. **800,000, 1 s.** Half of the successors served after 0.44 s, but requests waited 3.9 s before any stall. Central's busiest nodes held 2,600 to 3,500 leases at 1.8 cores, delayed up to 3,100 requests a second, and were not marked slow. West's median node used 1.2 cores.
   All the failures, and the worst wait, were in the client of east's hottest merchant.
8. **1,600,000.** The median node used 1.7 cores as the load began, and 2.0 after the kill, when 40 used two or more. So the machines are full. Two thirds of the failures were in the two clients with the highest rates in central and west.
   At 1,200,000 the median node went from 1.3 to 1.8 cores within 45 s, and the failures came in the last 10 s. Neither load was shown to be steady.
9. **`marketplace`.** Commits fell from 35,000 to 26,000 a second, and aborts ran at 22,000 to 32,000. Two nodes took 18,000 and 20,000 writes a second on 2.0 cores, and still held about 1,200 leases each. They presumably had fee accounts.
   But the median node used 1.9 cores, so relieving those two would not be enough. A request must cost less.
10. **New clients.** Each load machine started 334, with the same six addresses, and each client read four of east's balances. It made 7 to 8 connections and received 79 kB.
    Those six nodes were the busiest, and three that were read had about three cores busy for 3 s. The median node used 0.4. So [the addresses given to `Dial`](cold-clients.md) set the time. 100,000 clients, and a start under load, were not tried.
