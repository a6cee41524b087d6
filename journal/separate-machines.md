# Power cuts and the customer's size, on separate machines

## The problem

The log's format, the 250 ms failure detector and the admission controller had only run on one machine. There a kill keeps the
page cache, and every process has the same processor.

## What was run

Two-core virtual machines with 8 GB each, in three regions 30, 75 and 45 ms apart, with default settings and TLS. There were 1,333
ranges and 100,000 merchants for each node, and stores began empty with each build. Each region's load machines sent `day` traffic to its own
merchants, with a timeout of 10 s unless stated. Every figure is one run. No answer was wrong in any, and no node crashed.

The machines are harder on the store than real ones. Tunnels and the kernel took 0.5 to 0.75 core under load, and the hosts withheld
0.01 to 0.9 more, so a node was saturated at 0.85 to 1.3 cores. A power cut drops unsynced writes, but never tears a 4 KiB block.

## Power, disks and clocks

| Commit, nodes, requests a second | Faults | Result |
|---|---|---|
| 40119f0, 9, 40,000, timeout 60 s | Power cut to one node, to a region, and to all three times, once 4 s into a restart | All 817,603 saved posts were there, and `scrub` was clean. The cluster was overloaded from the region's cut to the end, and 25 requests timed out |
| a7683b7, 9, 21,000, timeout 60 s | Power cut to all, twice | All 196,778 posts were there. None failed, and the worst wait was 10.2 s |
| 451a894, 90, 90,000, timeout 90 s | Power cut to all | All 439,732 posts were there. None failed, and the worst wait was 23.8 s. `scrub` found 46.7 GB sound |
| 40119f0, 9, 21,000 | One clock 10 s ahead, another an hour behind, each for 8 s | Both gave their leases away. Worst wait 396 ms |
| The same | 5% of one node's packets lost for 20 s | About 300 ms |
| The same | One disk held to 50 operations and 5 MiB a second for 20 s | The node was found slow and gave its leases away. 867 ms |
| The same | One disk filled to the last byte | The node exited with the reason, and came back once there was room. 812 ms |
| a7683b7, 9, 21,000 | A machine replaced by an empty one | It joined under a new ID, and `status --check` passed 82 s later. None failed. The worst wait, 3.3 s, came before the swap, while the old machine was running |

No node gave up its ID or reported damage after a power cut, and `status --check` passed each time. On the 90 it still found 18 ranges at
risk 53 s after the cut, while the posts were being read back, and none 26 s later.

## Nine nodes at 40,000 a second

| No fault | Cores a node | p99 of balance, by region | Of post | Worst wait | Acquisitions |
|---|---|---|---|---|---|
| 40119f0, before the admission controller, 22 s | 0.79 to 0.99 | 70 to 1,036 ms | 302 to 1,315 ms | 2.3 s | 2, both handed over |
| 21cd79c, 30 s, one machine short of 0.8 core | 0.63 to 0.95 | 19 to 123 ms | 120 to 841 ms | 2.3 s | 0 |
| a7683b7, 22 s | 0.61 to 0.92 | 30 to 56 ms | 169 to 247 ms | 365 ms | 0 |

Faults lasted 3 s, and hit a different node each time. That was not always the hottest: nodes carried 3,600 to 5,900 requests a second.

| Commit | Faults | Result |
|---|---|---|
| 21cd79c | Kill, pause, cut, outbound cut, frozen file system | 1.7, 1.06, 1.1, 0.96 and 1.7 s at the fault. **The returns were worse:** 3.1 s after the pause, and 7.7 s after the outbound cut. A second outbound cut gave 0.86 s, and 2.6 s on the return |
| a7683b7 | Each of those twice, one of the one-way cuts inbound, 14 s apart | **25,973 of 5.8 million timed out.** A node that tipped over went on refusing for 20 to 30 s |
| f32d157 | Pause, frozen file system and kill, each twice, 14 s apart | None failed. 1.01 and 0.93 s, 0.77 and 1.87 s, 0.81 and 1.05 s |

Peers logged the silence within about 0.3 s. Each of the region's two survivors then ran about 450 to 800 elections, with little idle CPU.

**Why a return was worse than a failure.** A surviving holder served 120 to 350 writes a second where it needed well over 1,000, though its
writes took only 130 to 200 ms on average. The limit on writes in flight fell by a quarter every 100 ms if any one write had been slow, down
to 32, and 32 writes of 130 ms are 250 a second. Since 512d529 it falls once for each delay, and no lower than 128. The last row has that
change, but also fewer kinds of fault, so it supports the explanation and does not prove it. No partition was run on nine nodes after it.

| A region cut off | Timed out |
|---|---|
| 21cd79c, for 15 s | 29,891 |
| 21cd79c, for 12 s | 23,149 |
| ecaf283, for 12 s, with one central machine short of 0.4 core | 85,433 |
| The same, with a limit that falls only when most writes are slow, and no lower than 256. Not kept | 85,470 |

So that limit is not what fails here. The three central nodes take twice their leases, and had 0.04 to 0.3 core idle.

## Ninety nodes

120,000 ranges had their leases at home within 35 s of the processes' start. Runs are in the order made. Those with no fault were timed for 20 to 25 s.

| Commit | Offered a second | Timed out | Worst wait | p50 and p99 of balance; of post | Median cores: node, idle, withheld |
|---|---|---|---|---|---|
| f32d157, the first load on 81 of the machines | 200,000 | **1,284,277, or 26%** | | | 0.85, 0.04, 0.34 |
| f32d157 | 90,000 | 0 | 1.06 s | 3.6 and 37; 52 and 163 ms | 0.53, 0.74, 0.03 |
| 6117f8f, with its own client | 200,000 | 106,696, or 2.7% | | 8.5 ms and 9.5 s; 84 ms and 9.7 s | about 0.7, 0.5, 0.08 |
| 451a894, with heartbeats every 100 ms and a timeout from 450 ms. Not kept | 200,000 | 123 | | 7.0 and 203; 68 and 655 ms | 0.67, 0.5, 0.08 |
| 451a894 | 200,000 | 0 | 2.4 s | 6.2 and 97; 66 and 305 ms | 0.65, 0.48, 0.11 |
| 451a894 | 400,000 | 195,289, or 2.4% | | 34 ms and 10 s; 242 ms and 10 s | 0.87, 0.28, 0.18 |
| 451a894 | 300,000 | 79,955, or 1.3% | | 14 ms and 8 s; 102 ms and 10 s | 0.76, 0.38, 0.14 |
| 451a894, a pause and a kill, 50 s | 200,000 | 7,329, all from the client that had central's hottest merchant | | 7.2 and 548 ms; 72 ms and 3.6 s | 0.66, 0.48, 0.10 |
| 451a894, east cut off for 30 s, 75 s | 200,000 | 385,450, or 2.6% | | 22 ms and 10 s; 173 ms and 10 s | 0.67 to 0.81, 0.31 to 0.56, 0.06 to 0.17 |

**The first row is not explained.** Every machine was saturated from the first seconds to the last, and the final checks of three clients
timed out. It may be the cost of memory that a virtual machine touches for the first time, or an overload that fed itself. No later
start repeated it, but the later ones were all on machines that had been used.

**The first guess was the heartbeats, and it was wrong.** At 1,000 requests a second one node sent 3,300 TCP segments a second: 1,470 on connections
that carried frames, 1,070 to clients, and 740 on those with only small messages. A third as many heartbeats saved no CPU that could be seen.

**The hottest nodes set the limit.** A region's hottest merchant alone brings about 4,000 requests a second at 200,000, and 8,000 at 400,000. In the
run with the pause, its client's waits began to grow 2 s before the fault, and never came back in the 40 s that were left. The killed node's region
waited 1.5 to 3.7 s, and others had waits as long with no fault near them.

**A lost region** had its 40,000 leases taken within about 5 s. The nodes then refused 60,000 to 155,000 attempts a second, during the cut and until the
load ended 36 s after the heal, while the median machine had 0.3 to 0.5 core idle. Every merchant reconciled afterwards.

**Leases keep moving under load.** At 200,000 a second there was no election, but 2,800 handovers in 16 s. Whether they ever settle was not measured.
At 300,000 and 400,000 there were also 1,300 and 1,600 acquisitions that no handover explains, each in 18 s. A node had 360 MB in the median at
first, and 1.2 GB at most after six minutes.

Nodes logged `the disk makes no progress` with no fault of the disk, 15 times in the first row's run. Whether the disk or the CPU was late is not known.

## Profiles

They are flat, as [before](full-size.md). Shares are of the node's CPU, and some overlap.

| | Nine nodes, no fault, 40119f0 | Central nodes with a region lost, 21cd79c | Holder of a hottest merchant at 400,000, 451a894 |
|---|---|---|---|
| The loop | 25% | 17% | 21% |
| Running requests | 18% | 31% | 17% |
| Applying writes | 14% | 5% | 7% |
| Decoding requests, with those then refused | | 8% | 8% |
| Writing the log | 7% | | 8% |
| Garbage collection | 4% | 7% | 9% |
| System calls | 16% | 9% | 14% |

An overloaded node decodes each post in full before it refuses it, and was refusing about as many requests as it served. Refusing before decoding
is the next thing to try. After that comes keeping a hot merchant off the slowest machines.
