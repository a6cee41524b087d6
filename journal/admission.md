# One admission controller

## The problem

Fourteen rules in five packages refused work. They counted requests and bytes, never work, and none told one client
from another. The tests in `test/faults/costly_test.go` show what that cost. One client does its worst while another
posts to every range of five nodes. Each figure is one run on a 32-core machine with a load average of 50 to 130, so
the waits are rough.

| One client sends | 6117f8f: the other's worst wait, leases lost | With the controller |
|---|---|---|
| 1,000 scans over 100,000 deleted keys, in one write | 23.5 s, 41 | 0.11 s |
| Polls of a drained queue of 4 KB values | 0.96 s, 0 | 0.08 s, and 1,000 polls then take 10 ms |
| 500 puts of 1 MB at a time | 9.3 s, 8 | 0.47 and 1.1 s, 0, with a fixed window. See below |
| 1,000 scans of 4 MB at a time | 2.0 s, 0, and 1,547 MiB | 0.36 s, 0, and 798 MiB |
| 3,000 streams that ask for 20 MB and never read | Not run | 0.18 s, 0, and 361 MiB |
| Writes that each return 1 MB | 657 kept in 8 s, 10 | 93 to 150 kept |
| Costly batches at random | 8.4 s, 30 | 0.28 to 0.55 s, 0 |

## Choices

**Stop and run again.** A request's cost is unknown until it runs. Reserving the largest result for each would let 64
run at once. Pausing a costly one in place would keep its iterator, its partial result and, for a write, its range.
Reads and evaluations change nothing, so a costly one is stopped after a millisecond's work and queued as long.

**Counting deleted keys.** One step of a Pebble iterator passes any number of them. `SkipPoint` is called for each, and
cannot stop the step, but the step compares each key with its caller's limit. So the meter moves that limit. Pebble
promises neither, and `TestScanOverDeletedKeysIsMeteredAndThenSwept` fails if a new version changes them.

**Sweeping by compaction.** Logging a deletion of the empty span would not help a poll that only reads, and a cache of
empty spans would have to follow every write. A compaction changes no meaning. It starts once requests have wasted as
long as the last one took, so it at most doubles their cost.

**Responses count until gRPC frees them.** gRPC takes the first message of a call at once, whatever its size and
whether or not the peer reads. So the codec reports when the buffer comes back. gRPC does not return the buffers of a
closed connection, and the garbage collector reports those.

**Queueing needed a limit on writes in flight.** The first version kept the [gate](refusing-requests.md) and queued
behind it. Seven nodes on two cores were offered 9,400 requests a second of `night`, three times their measured capacity:

| One run each | Leases lost | Answered in 15 s | 99% of refusals | Normal again after |
|---|---|---|---|---|
| The gate alone | 164 | 55,147 | 2.9 s | 5 s |
| With the limit in `writes.go` | 0 | 78,946 | 0.98 s | 2 s |

The likely cause is that starting a write is a small part of its cost, so each opening of the gate let in seconds of
work. A target of 150 ms, and lowering the limit for any busy peer, were built and not measured. They are in the commit
"admission: limit writes in flight by their delay, with variants to race". At ten times capacity no lease was lost, and
service was normal after 3 s. Only a tenth of capacity was answered in time, in a run whose generator was itself 2.6 s
behind at the median, so that run says little about throughput.

**The window for long writes follows their delay.** It was first a fixed 4 MiB for each client. With five holders that
is 20 MB ahead of another client's post on every node, and that post's median was 180 and 270 ms. With the window
between 1 and 8 MiB it was 130 ms. That run lost 21 leases at a load average of 134, and the cause was not established.

## On a machine of its own

Three runs on a 32-core AMD EPYC virtual machine, with these tests side by side on separate cores. In the first, the
machine's processors waited 26 s for their host, against 10 s in the others. Runs were cut off at 62 s, which left one
flood of ten times without figures. The search for capacity is noisy, and gave 2,500 to 7,600 requests a second.

| | First run | Second | Third |
|---|---|---|---|
| Three times capacity, seven nodes on two cores: leases lost | 32 | 0 | 0 |
| Answered, as a share of capacity; normal again after | 244%; 2 s | 148%; 3 s | 175%; 2 s |
| Ten times: leases lost | 137 | | 0 |
| Answered; normal again after | 411%; 4 s | | 211%; 4 s |
| 500 puts of 1 MB: another client's worst wait | 590 ms | 190 ms | 230 ms |
| Writes that return 1 MB | 170 ms | 180 ms | 170 ms |
| Costly batches at random | 240 ms | 390 ms | 290 ms |

The costly requests lost no lease. Why the first run's floods did was not established.

## Cost

`BenchmarkFrame` in package `session` sends frames of eight requests to a store that does nothing. In three alternating
runs a frame took 8.1 to 8.4 µs of CPU and 11 allocations before, and 5.7 to 6.9 µs and 2 after. A session no longer has
a goroutine or a worker's timer of its own.

## What is left

- A region's return to seven nodes on two cores, at 2,500 requests a second, lost no lease and failed no request. Posts
  waited up to 3.6 s while it caught up. That has not been profiled.
- Callers of `KV.Do` and of etcd's API are fair by class, and not among themselves.
- A caller that never reads is not disconnected, so enough of them keep large reads out.
- The simulation calls the store directly, so it does not run the controller.

## Two corrections

**The write limit collapsed on any slow second.** On two-core virtual machines, a node that tipped over stayed at 100 to 400 writes a second for 20 to 30 s, with
CPU to spare. The limit fell by a quarter every 100 ms, on the evidence of writes that had started long before, so one episode took it to its floor of 32. It now
falls once for each round of slow writes, in proportion to their delay, and no lower than 128.

**A queue that emptied for a moment got 400 ms of patience again**, in the middle of a flood. It now keeps the short patience for a second after any refusal.

Both together, in one run before and one after on a busy machine, with five nodes on two cores offered 14,600 requests a second: answers in the flood rose from
94,744 to 132,626, and the p99 of refusals fell from 1.07 to 0.60 s. They were not measured apart.
