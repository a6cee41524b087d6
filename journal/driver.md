# The driver

[A later entry](driver-ticks.md) changes who turns the loop and the length of a tick, finds what held a large node back, and has the present figures.

## The problem

A request cost about 200 µs of CPU with 48 clients, against a floor of about 28. Each frame woke a thread to read it, a worker to run it and a third
goroutine to answer: 2.3 context switches and 9.2 system calls for each request. [Plain frames](client-frames.md) had gained only 4%, because arrivals still woke threads.
The target was half of release 0.2's CPU, with no worse p99, failover time, idle cost or ceiling.

Unless a table says otherwise, its figures are from five nodes on ten cores, with TLS, the default round trips, 6,666 ranges that began empty, 48 clients and 4,444 `day`
requests a second for each node. Each run is 6 s of `workload ledger` after 6 s of warming up, with every answer checked. The machine was virtual, with 32 cores, and a second
such cluster ran on its other half. The same build varied by 10 to 20% from one hour to another, so compare only within a table.

## What each step gains

Each row adds to the one above. There are two runs of each.

| | CPU, µs | Context switches | Allocations | Balance, median in ms |
|---|---|---|---|---|
| Release 0.2 | 269, 257 | 2.1 | 52 | 0.9, 1.0 |
| The driver only keeps the loop's time | 282, 277 | 2.0 | 53 | 1.0, 1.0 |
| It reads peers | 277, 281 | 2.0 | 53 | 1.0, 1.1 |
| It reads and answers clients | 241, 224 | 1.7 | 50 | 2.0, 1.9 |
| It runs requests and small commits | 193, 214 | 1.2 | 50 | 1.3, 1.4 |
| [Requests reuse their memory](request-arenas.md) | 202, 210 | 1.2 | 26 | 1.5, 1.4 |

The second row also has the work that 0.3 adds to each request, such as checking rights. A tick was 0.5 ms in these runs. In two others, system calls fell from 9.2 to 5.7.
Reading peers gains nothing here, where a node has four. It was not measured with fourteen.

## The whole release against 0.2

**The target of half was missed, and three of its conditions were not met**: p99, the idle cost and the ceiling on eight cores. These runs have all of 0.3, with its transactions,
rights and windows, so they do not show which change costs what. The host withheld about a tenth of the machine's CPU during the first five rows. It did not
during the runs [on ticks](#the-length-of-a-tick), where the ratio was 0.76 to 0.81.

| | 0.2 | 0.3 |
|---|---|---|
| CPU a request on `day`, µs | 281, 268 | 245, 246 |
| The same after 75 s, by when huge pages should have begun | 262 | 233 |
| On `night` at half the rate | 529, 518 | 468, 472 |
| A balance's p99 in those three `day` runs, ms | 10.3, 11.8, 7.7 | **15.2, 14.9, 12.0** |
| A post's | 79, 84, 73 | **91, 90, 79** |
| A saturated node with two cores, thousands of requests a second | 39, 43 | 46, 48 |
| With eight cores | 96, 96 | **79, 87** |
| Its memory with eight, MiB | 597, 576 | 689, 707 |
| An idle node's cores, one run | 0.062 | **0.077** |
| Worst wait in two kills and two stalled disks, ms (`test/bench/failover --rate 10000`) | 425, 413, 397, 399 | 437, 463, 369, 386 |
| The p99 of other reads meanwhile, ms | 4, 4 | 5, 5 |
| Requests a core through etcd's client (`versus` at 20,000 a second, one run) | 2,640 | 2,603 |
| Through the ledger's service | 2,447 | 2,478 |
| Through our own client, of which there was one | 5,665 | 6,106 |

The node with eight cores used only 5.4 of them, against 6.9 under 0.2, so something other than CPU holds it back. That was not found. The flood ignores windows, and neither they nor the
driver have been ruled out. Earlier, the same build served 116,000 with nothing lent to the driver, and 97,000 to 105,000 with it. The next thing to try is handing back peers too while the queue stands.

A driver that loses its core delays every client at once, which may be why p99 suffers most on a contended host. That was not traced either.

## Who turns the loop

The prototype had the driver turn the loop too, and so did the first version: the commit "driver: do a node's ordinary work on one goroutine". A turn that lasted 2 ms
was relieved like any other step. That version was over half busy at an ordinary peak, so on a slowed machine it kept handing clients back, and lost most of its gain.

A thread has to wake in every round anyway, to sync the log. So that goroutine now turns the loop before and after its sync.

| | The driver turns | The syncing goroutine turns |
|---|---|---|
| CPU a request on `day`, µs, against 230 with no driver | 148 | 157 |
| On `night` at half the rate, against 450 | 330 | 342 |
| With one client, against 196 | 141 | 151 |
| With one client, a balance's p99 in ms, against 3.9 | 6.0 | 4.9 |
| Reliefs a second in those runs | 3 to 7 | 0.1 |
| Beside a failover benchmark on the other cores: reliefs a second | 17, 22 | 0.3, 0.1 |
| The same: clients handed back a second | 8.5, 7.4 | 0, 0 |

The second design was chosen although it costs about 5% more. A failover's long turns then never stand in front of a read, and the loop still has a core to itself on a large node.
The last two rows flatter it, since its runs came as the other benchmark was ending.

## The length of a tick

| Tick | CPU, µs | Balance, median and p99 in ms | Post, median and p99 |
|---|---|---|---|
| No driver | 242 | 0.8, 5.2 | 40, 62 |
| 1 ms | 169, 178 | 1.7, 7.1 and 1.8, 7.4 | 45, 68 and 45, 68 |
| 0.5 ms | 176 | 1.2, 6.9 | 42, 66 |
| **0.25 ms** | 195, 185 | 1.1, 6.3 and 1.0, 5.3 | 41, 65 and 41, 63 |

We expected the saving to come from batching, and so began with 1 ms. But with 48 clients almost no two requests share a packet. What saves is that a sleep on a
kernel timer is much cheaper than a wake-up through Go's scheduler. A post waits for a tick at several points, and 1 ms broke its budget. So the shortest tick won, at up to 9% more CPU.
**It still adds about 0.25 ms to a read, and 1 ms to a post.**

Callers that wait for each answer would be held to one request a tick. The driver notices that their rate halves when it begins to gather, and then answers at once for 2 s.
At 400 requests a second for each node it does not gather at all. That load cost 772 µs a request against 851, with the same waits.

## Not waiting on the disk

| Option | Verdict |
|---|---|
| A hook before each read of a table, and a check every 30 ms for the rest | The prototype's. A lock or a write stall was noticed only after 30 to 60 ms, and a full store would change drivers for most requests |
| A Go timer for each step | A timer that is put off still wakes a thread at its old time. Not built |
| A kernel timer that the passes keep putting off | Chosen. It never rings on a healthy node, and needs no list of the places that can wait |

## Taking a socket from Go's runtime

The runtime wakes a thread for each packet on a descriptor that it watches, even if no goroutine waits. The prototype found the runtime's own epoll set in `/proc`, and deleted the socket
from it, which cannot be undone. The product duplicates the descriptor and closes the original, and gives it back with `os.NewFile`.

That made the driver much simpler than planned. It handles no error, timeout, backlog or large frame: it ends the loan, and the connection's own goroutine goes on with the code that it always had.

## Wrong guesses, and what failed

- **That a busy driver shows a node that is short of CPU.** Its own passes made rounds end late, which lengthens rounds. A round is now late only by how long the driver overslept, or the loop overran.
- **That handing back the busiest clients would keep a saturated node's ceiling.** With eight cores it served 97,000 to 105,000 requests a second, against 105,000 to 112,000 with no driver.
  A driver that leaves its requests to workers never looks busy. It now hands back every client while the queue stands, which has not been shown to be enough.
- **An ordinary `time.Sleep` between passes** gave 196 µs against 189 in one pair of runs, but made only 670 passes a second of the 1,000 wanted, and cannot sleep for less than 1 ms.
  It is used only when the process has no idle thread.
- **A frame that two readers shared** was not emptied when a loan ended for want of room, so its requests ran twice. A test that had passed showed it when it was run twenty times.

## What is left

The profile is now flat, and most of it is cache misses. These are shares of the CPU, on a busy machine.

| | `day` | `night` | Through the ledger's service |
|---|---|---|---|
| The loop | 24% | 29% | 10% |
| Reading and answering clients, with TLS and decoding | 21% | 13% | |
| Reads and evaluation | 17% | 17% | 10% |
| Commits, flushes and compactions | 11% | 14% | 2% |
| The log | 7% | 5% | 6% |
| Go's scheduler | 5% | 7% | 18% |
| gRPC's readers and writers, for clients and for forwarding | | | 19% |

Three steps were weighed and not built:

- **Steady replication without the Raft library** saved the prototype 9 to 14% by itself. The library is now under a tenth of `day`, so it could not save the tenth that would pay for a second copy of the rule for commits.
- **Forwarding between nodes in plain frames.** gRPC's part in forwarding is about a tenth of a call through the service or etcd's API. It is the next step for those callers, who gain little from the driver.
- **Fewer packets to clients** would need processes to share a client.
