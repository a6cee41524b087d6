# The second release's figures

These are the measurements of 0.2. [Performance](../docs/performance.md) has the present ones.

The first table sets them beside an early build of 0.3. It compares three alternating runs of each release: nine nodes on one machine, at 40,000 `day` requests a second. No request failed.

| | 0.2 | 0.3 |
|---|---|---|
| Server CPU a request, µs | 229, 203, 205 | 171, 167, 175 |
| Client and generator, µs | 72, 67, 68 | 64, 62, 65 |
| Balance p99; post p99, ms | 3.9 to 6.2; 59 to 62 | 4.4 to 4.6; 60 |
| Worst wait when a node is killed, ms | 424, 488, 470 | 520, 447, 418 |
| Worst wait when a region fails, ms | 767, 745, 718 | 648, 603, 600 |

The other figures on this page are of 0.2. The journal has more measurements, some of them worse than 0.2's, of 0.3's [cost](driver.md), [floods](windows.md) and [failovers](election-storms.md).

A wait runs from a request's scheduled time to its final answer, retries included. Answers are checked, and none was wrong.
[Testing](../docs/testing.md#the-workload) describes the profiles `day` and `night`.

Unless a section says otherwise, runs use a 32-core AMD EPYC virtual machine whose host has other tenants: nine processes,
12,000 ranges that start empty, no TLS, round trips of 30, 75 and 45 ms, and 40,000 `day` requests a second.
Each commit is run with its own client and [benchmark](../test/bench/README.md).

| Target | Result | Figures |
|---|---|---|
| Worst wait of 0.6 s when a node fails, and 0.45 s in the median trial | **missed** narrowly on one machine with empty stores: 71 trials of 72 were under 0.6 s | [Failover](#failover) |
| That wait never over 1.5 s | met on one machine, **missed** on separate ones | [Failover](#failover), [separate machines](#on-separate-machines) |
| p99 of 25 ms for reads that the fault did not touch | met for one node, **missed** for a killed region | [Failover](#failover) |
| Lease regained in 1.5 s with no traffic | met | [Failover](#failover) |
| 2 s when a region is lost, with no request failed | met on nine nodes, **missed** on 90 | [Failover](#failover), [separate machines](#on-separate-machines) |
| 400 ms for a drain or a lease going home | met | [Failover](#failover) |
| 99% of leases home in 15 s | met | [Failover](#failover) |
| A hiccup that moves leases makes nobody wait longer than at 0.1 | met, in that the ranges overlap for the network | [Without failures](#without-failures) |
| p99 of 5 ms for balances, 10 ms for lists, and the nearest region's round trip plus 15 ms for posts | **missed** for reads taken together. Posts were not measured by region | [Without failures](#without-failures) |
| Half of 0.1's server CPU a request, and a third with full stores | **missed** | [CPU a request](#cpu-a-request) |
| 25,000 renewals a second, and 20 syncs a second a node, when idle | met | [Ninety idle nodes](#ninety-idle-nodes) |
| 0.05 core for an idle node, and 200 MB besides its cache | CPU **missed**. Memory met on average | [Ninety idle nodes](#ninety-idle-nodes) |
| One merchant at its limit: held on two cores, a worst wait of 0.8 s, and a group under 64 MB for an hour | **missed** | [One merchant](#one-merchant-at-its-limit) |
| 400,000 requests a second on 90 two-core machines | **missed** | [Separate machines](#on-separate-machines) |

These targets were **not measured** for this page:

- Worst waits of 1.5 s with two busy processes on each core, and 2 s for any two faults.
- No lease change in 30 minutes at peak load, from hiccups of up to 200 ms, from any legal request, or when a region returns to
  machines that are 85% busy. No acquisition started by a request.
- 8 times etcd's requests per core, and twice through etcd's client. A third of 0.1's CPU in the client.
- A new client's first answer in 300 ms, and 10,000 clients for 30 µs more a request.
- 400,000 requests a second on 1,000 nodes.

[The first release's figures](first-release-figures.md) cover etcd, full-size ranges, large inputs and planned work.

## Failover

`go run ./test/bench/failover --parts loaded --watch 1s --trials 4`, three runs at 676bbfb, with one trial a run for the last three rows. No request failed.
The last two columns are the worst of their trials.

| Failure | Trials | Worst wait | In the median trial | p99 of other reads | Worst wait after the return |
|---|---|---|---|---|---|
| Kill | 12 | 559 ms | 492 ms | 14 ms | 252 ms |
| Pause | 12 | 546 ms | 488 ms | 19 ms | 189 ms |
| Isolation | 12 | **611 ms**, and 469 ms in the next worst | 458 ms | 12 ms | 263 ms |
| Outbound cut | 12 | 518 ms | 428 ms | 15 ms | 218 ms |
| Inbound cut | 12 | 506 ms | 477 ms | 14 ms | 241 ms |
| Stalled disk | 12 | 478 ms | 429 ms | 17 ms | 170 ms |
| Region killed | 3 | 1.19 s | 0.90 s | 40 ms | 271 ms |
| Region cut off | 3 | 0.89 s | 0.88 s | 23 ms | 294 ms |
| Drain | 3 | 212 ms | 195 ms | 13 ms | 208 ms |

On 18 cores of a busy machine, the same code took over 0.6 s in 3 trials of 24: 0.63, 1.05 and 1.10 s. A failover also takes about a second
when timeouts are long: in the first second of a load, after bulk writes or a hiccup, and on a node that is overloaded.

Release 0.1, in three earlier runs with one trial of each kind, had worst waits of 1.19, 1.29 and 4.42 s for a kill, 1.11 to 1.24 s for a stalled disk,
and 1.40 to 1.52 s for a killed region.

These are from older commits. No request failed, but for those that a time limit cancelled in the first row's runs.

| Flags | Commit | Trials of each kind | Result |
|---|---|---|---|
| As above | a7683b7 | 10 to 12 | A node had caught up within 6.9 s of its return, and 99% of leases were home within 4.7 s. For a region, 10.6 and 12.6 s |
| `--profile night --rate 20000 --kinds kill` | aed5024 | 2 | Worst wait 0.53 s |
| `--rtt 75,150,85 --kinds kill,isolate,region` | aed5024 | 1 | Worst waits of 0.71, 0.60 and 1.50 s, and 506 ms after a return |
| `--parts idle`, the six failures of one node, on three clusters at once | aed5024 | 2 | Last system lease regained in 1.21 s, and last user lease in 1.18 s |

## Without failures

`go run ./test/bench/failover --parts quiet --stretch 8s`, three alternating runs of each commit. The rows follow each other on one
cluster, so the disk's hiccups meet the backlog from the busy processes. No request failed.

| For 8 s | | 0.1 | 676bbfb |
|---|---|---|---|
| Idle | Cores a node | 0.079 to 0.101 | 0.063 to 0.078 |
| Steady load | p99 of reads; of posts | 7 to 8 ms; 62 to 64 ms | 5 to 7 ms; 59 to 60 ms |
| | Worst wait | 137 to 162 ms | 72 to 159 ms |
| | Memory of a node | 238 to 245 MB | 373 to 378 MB |
| A busy process on every core | Worst wait | 8.7 to 12.4 s | 1.6 to 6.3 s |
| | Leases lost; handed over | 0; 4 to 21 | 0; 28 to 64 |
| Disk hiccups of 200 to 500 ms | Worst wait | 1.4 to 6.2 s | 0.51 to 2.5 s |
| | Leases lost | 0 to 7 | 1,342 to 6,802 |
| Network hiccups of 200 to 500 ms | Worst wait | 0.60 to 0.85 s | 0.63 to 0.76 s |
| | Leases lost | 0 | 3,860 to 6,484 |

## CPU a request

Server CPU in µs, in three alternating runs. The first row is from the steady load above. The others are from
[a scale model](../test/bench/README.md#full-stores) of five nodes with TLS and 1.4 to 1.8 GB each, on a build from before the admission
controller. [The journal](full-stores.md) has that method, and [a profile](cpu-profile.md) of a request.

| Stores | Requests a second a node | 0.1 | Since | Ratio of medians | Target |
|---|---|---|---|---|---|
| Small | 4,444 `day` | 213, 215, 243 | 188, 206, 215 | 0.96, and the ranges overlap | 0.5, **missed** |
| Full | 4,444 `day` | 346, 388, 390 | 236, 254, 271 | 0.65 | 0.33, **missed** |
| Full | 2,222 `night` | 843, 868, 873 | 593, 595, 638 | 0.69 | 0.33, **missed** |

## Ninety idle nodes

`leasekeeper lab up --dir D --nodes 90 --ranges 120000`, once at aed5024, with two readings of `lab status --over 10s` from 10 s later.

| | Measured |
|---|---|
| Start, until leases are home | 21.2 s |
| CPU of a node | 0.074 to 0.079 core on average, and 0.17 at most: **missed** |
| Memory of a node, with its cache | 166 MB on average, and 223 MB at most |
| Syncs of a node | 10.1 a second on average, and 10.5 at most |
| Renewals in the whole cluster | 23,434 to 23,456 a second, with no acquisition |

## On separate machines

Two-core virtual machines in three regions, with default settings, TLS on and 1,333 leases a node. Load machines in each region run
`workload ledger --region R --timeout 10s` on `day`, so each region has its own hottest merchants. Stores start empty. Each row is one
run. The machines' traffic goes through tunnels, which with the kernel take 0.5 to 0.75 core of each. Their hosts typically withheld
0.1 core more, and at times 0.9, and processors differ by up to a factor of two. [The journal](separate-machines.md) has every run.

| Nodes | Offered a second | For | Timed out | Worst wait | p99 of balance, list, post | Cores a node: median, most | Most memory |
|---|---|---|---|---|---|---|---|
| 9, at a7683b7 | 40,000 | 22 s | 0 | 365 ms | 56, 75, 247 ms in the worst region | 0.83, 0.92 | 788 MB |
| 90, at 451a894 | 200,000 | 20 s | 0 | 2.4 s | 97, 126, 305 ms | 0.65, 0.84 | 530 MB |
| 90, at 451a894 | 300,000 | 20 s | **1.3%** | | 8 s and more | 0.76, 1.02 | 827 MB |
| 90, at 451a894 | 400,000 | 20 s | **2.4%** | | 10 s | 0.87, 1.04 | 777 MB |
| 90, at 0.1 with its own client | 200,000 | 20 s | 2.7% | | 9.5 s and more | about 0.7, 1.04 | 528 MB |

**Missed:** 90 such machines do not hold 400,000 a second, and no row keeps the p99 budgets. At 400,000 the median machine has 0.28
core idle, and the requests that time out wait at the hottest and slowest nodes. Even 200,000 has little slack: the first load that
these machines ever took, at f32d157, saturated all of them, and 26% of it timed out. The cause was not found.

In the first two rows no lease was lost. On the 90, 2,800 were handed over in 16 s. At 300,000 and 400,000 about 1,300 and 1,600 were lost.

| Failure | Nodes, and requests a second | Worst wait, through the return |
|---|---|---|
| Kill, five times | 9 at 676bbfb, 20,000 | 1.36 s, and 1.07 s in the median trial |
| Pause, five times | The same | 1.93 s, and 0.68 s |
| File system frozen, five times | The same | 2.82 s, and 1.25 s |
| Isolation, five times | The same | 5.33 s, and 0.68 s |
| Those kinds in turn, in two runs | 9 at 676bbfb, 40,000 | **Missed:** 0.7% and 0.8% of requests timed out, and waits seldom settled between faults |
| Kill of east's busiest node | 90 at 451a894, 200,000 | 3.7 s in that region |
| Pause of the holder of central's hottest merchant | The same | **Missed:** 7,329 requests of 10 million timed out. Long waits began 2 s before the pause, and lasted to the end of the run |
| A region cut off for 30 s | The same | **Missed:** 385,000 of 15 million timed out. Waits were still long when the load ended, 36 s after the heal |

All of these **miss** 0.6 s. Most faults at 676bbfb hit the holder of a hottest merchant. Six faults at f32d157, on other machines at 40,000 a second, cost
0.77 to 1.87 s. The two commits were not run side by side, so a regression is not ruled out.

**Power cuts lost nothing.** Each dropped all unsynced writes, under load. Every acknowledged post was read back afterwards, every merchant
reconciled, and every node kept its ID. These runs had a timeout of 60 or 90 s.

| Power cut to | Nodes, and requests a second | Posts read back | Worst wait |
|---|---|---|---|
| One node, a region, and all nodes three times | 9 at 40119f0, 40,000 | 817,603 | 25 requests timed out |
| All nodes, twice | 9 at a7683b7, 21,000 | 196,778 | 10.2 s |
| All nodes | 90 at 451a894, 90,000 | 439,732 | 23.8 s |

**1,004 nodes** were last run at the older commit 4957bb5, with 1.3 million ranges and about three nodes to a core. They were created in two
minutes, and had every lease at home two minutes later. An idle node took 0.08 to 0.12 core, and most had 109 to 149 MB. The worst wait through a
crash or a pause was 1.26 s, at only 6,000 requests a second, and a new client took about 30 s to learn the directory.
[That journal entry](full-size.md) has the rest.

## One merchant at its limit

**One core inside the p99 budgets is missed.** On one 32-core AMD EPYC virtual machine, a holder with two cores of its own uses 1.5 of them for one client's 25,000 `day` requests
a second, and a balance's p99 is 32 to 72 ms. With 48 clients it uses both, and that p99 is 376 to 501 ms. No request failed. The holder also held the merchant's archive, which is about
a quarter of its work. The load was `workload ledger --region west --merchants 3 --hot 1 --rate 25000`, and [the journal](paced-sweeps.md#together) has each run.

Nine separate machines at 676bbfb, with 25,000 `day` requests and 5,000 posts a second for one merchant. [The journal](busiest-merchant.md) has the method.

**Missed:** a two-core holder serves 13,400 of those requests a second, and a four-core one fails some under faults. With eight-core nodes at home and four-core ones
elsewhere, the load ran for an hour through 15 kills, 15 pauses and 5 wipes. No answer was wrong, and the merchant's 17,373,883 entries equal the posts that were
acknowledged. The final reconciliation did not finish.

| | Result |
|---|---|
| Holder killed, ten times | Worst waits of 0.52 to 3.4 s, and 1.1 s in the median: **missed** |
| Holder paused, ten times | 0.58 to 2.9 s, and 0.71 s in the median: **missed** |
| Wipes | Up to 5.6 s in four. In the other, the range's writes were slowed for 20 s, and 126,179 of the hour's 90 million requests timed out: **missed** |
| The group, estimated every 3 s from the sixth minute | 13 MB in the median. It passed 64 MB twice around that wipe, and reached 141 MB: **missed** |
| p99 of balance, list and post, faults included | 0.86, 1.5 and 1.9 s |
| A backup taken meanwhile | Restored and reconciled, with all 195,015 sampled posts intact |
