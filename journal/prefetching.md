# Prefetching, and why a request still costs two thirds of 0.2's

## The problem

A request took 0.66 of release 0.2's CPU on `day` and 0.72 on `night`, and the target is half. The profile is flat. Several of its largest functions do almost nothing,
such as finding one of five members in a descriptor, so their time must be cache misses.

## What changed

The loop now decodes up to 16 messages, prefetches their replicas one level of pointers at a time, and then dispatches them in the same order as before.
[An earlier attempt](cpu-profile.md#what-did-not-help) failed because the Raft library's structures were out of reach. [Steady groups](steady-replication.md) no longer use those.

Each step is smaller than the noise between runs, so it is given as a share of `perf record -g`. There were two profiles before the changes, and one after all of them.

| What is prefetched | Part of the profile | `day` before | After | `night` before | After | Verdict |
|---|---|---|---|---|---|---|
| The replicas of messages, proposals and the keeper's looks | The loop | 17.1%, 16.1% | 15.3% | 21.7%, 21.4% | 17.8% | Kept |
| The effects of deferred writes | Taking the applier's tasks | 1.2%, 1.1% | 0.7% | 1.7%, 1.9% | 1.1% | Kept |
| The records of a list's tail | Walking tails | 1.4%, 1.1% | 0.8% | 0 | 0 | Kept |
| A block of the client's routes | Finding a route, in the client | 3.2% | 2.2% | 3.1% | 1.9% | Kept |
| The cached rows of a commit's keys | Moving changes to Pebble | 2.7%, 2.4% | 2.5% | 4.3%, 4.2% | 4.4% | [Not kept](attempts/prefetch-rows-and-grants.patch) |
| A request's descriptor, grant and row | Reads and evaluation | 16.4%, 15.4% | 16.2% | 12.1%, 12.5% | 13.0% | Not kept, and in the same patch |

The wrong guess was that a prefetch is nearly free. The instructions themselves took 4 to 5% of the profile, perhaps in waiting for page tables.

## Against 0.2

Five nodes shared ten cores of a 32-core AMD EPYC virtual machine, with TLS, the default round trips, 6,666 ranges that began empty, and 48 clients on six more cores. Each node had 4,444 `day` or
2,222 `night` requests a second, and the two profiles ran side by side. Each run is 6 s after 5 s of warming up, which is too short for [huge pages](huge-pages.md). The builds alternated.
No request failed, and no answer was wrong. The host withheld CPU from the first run of 0.2.

| | 0.2 | 0.3 before | 0.3 with prefetching | Mean against 0.2's |
|---|---|---|---|---|
| Server µs, `day` | 260, 237, 242, 232, 239, 226 | 153, 153, 166, 173, 160, 157 | 149, 147, 166, 163, 159, 159 | 0.66, **missed** |
| Server µs, `night` | 505, 472, 478, 450, 453, 429 | 330, 337, 341, 338, 332, 331 | 311, 312, 338, 344, 332, 320 | 0.70, **missed** |
| Client and generator µs, `day` | 122, 110, 111, 109, 111, 103 | 97, 94, 99, 104, 95, 97 | 88, 98, 98, 100, 95, 97 | 0.86, **missed** |
| The same, `night` | 172, 151, 157, 142, 155, 143 | 128, 126, 127, 127, 128, 122 | 121, 119, 132, 133, 129, 125 | 0.82, **missed** |
| A post's p99 in ms, `day` | 62, 61, 61, 64, 60, 61 | 63, 63, 63, 76, 64, 65 | 61, 61, 64, 65, 63, 63 | 1.3 ms longer, **missed** |
| The same, `night` | 65, 64, 64, 66, 63, 63 | 67, 64, 65, 65, 68, 65 | 64, 65, 65, 66, 67, 66 | 1.4 ms longer, **missed** |
| A balance's p99 in ms, `day` | 4.7 to 5.4 | 3.6 to 4.8 | 3.7 to 4.8 | 0.8 ms shorter |

**Prefetching lowers the server's means by 2 to 3%, which is within the noise**, and the median on `day` did not move. It was kept because the profiles agree with those means, and it changes no behaviour.

Three more builds ran in the second, fourth and sixth of those rounds.

| Build | `day` | `night` | Reading |
|---|---|---|---|
| No steady replication: server µs | 163, 176, 157 | 359, 383, 344 | Steady replication saves 5% on `day` and 10% on `night`. |
| A tick of 0.25 ms: a post's p99 in ms | 61, 65, 62 | 65, 66, 65 | It gains about 0.6 ms, so the tick may be half of the gap to 0.2. It was not adopted, since the fault tests were not run with it. |
| The same: server µs | 163, 153, 156 | 341, 317, 318 | No cost shows, so it is the next thing to try. |
| The client does not yield before a frame: client µs | 93, 102, 91 | 129, 139, 128 | It gains nothing. |

## What is left

This is the profile with all six steps. The kernel is about 31% of either column, spread over the rows.

| Share of the server | `day` | `night` |
|---|---|---|
| Reading and answering sockets, with TLS and decoding | 28% | 20% |
| Running requests | 17% | 14% |
| The loop | 15% | 18% |
| Commits and flushes | 12% | 19% |
| The log | 9% | 12% |
| Go's scheduler, and the driver's sleeps | 7% | 7% |
| Garbage collection | 3% | 2% |

Reaching half would take another quarter off, and no row has that much to spare. With 48 clients nearly every request has its own packets, and sending the answers alone is 9% of `day`.
Allocation is 4%. About 3% is the lab's own, mostly its record of overwritten sectors. What remains is fewer packets, syncs and wake-ups, which [lengthens waits](driver-ticks.md#what-is-left).

Transactions' code takes 0.1 to 0.4% of this traffic, which has no transactions. The feed's history, with its timestamps, takes 1.2% of `day` and 1.9% of `night`. Each is allowed 3%.
These shares leave out the kernel's later writing of the history to disk.

On `day` the client and generator spend 20% in socket calls and 18% in Go's scheduler. No function of ours takes 2% by itself.

Before these changes an idle node spent 32% in the loop, 21% in Go's scheduler and monitor, 12% on the data directory's pulse and 10% on garbage. It needs to lose a third, which means waking less often.
In two pairs of runs, under the profiler on a busy machine, it took 0.094 and 0.093 core with prefetching, and 0.103 and 0.099 without. **The target of 0.05 is missed.**

## 10,000 clients

Ten generators each ran `workload ledger --clients 1000 --rate 20000 --seed 7 --shard I/10 --duration 25s`, and all started together with no warm-up. They shared 16 cores, and nine nodes with TLS and 12,000 ranges had the other 16.
From the tenth second on, 45 new processes each ran `leasekeeper get`, with no delay on their links, and were timed from start to exit.

| Run | CPU that the host withheld, over about 130 s | Failed, of 499,177 | Each generator's p99 of balances | Worst wait | A new client's median; worst | Cores of nodes; generators |
|---|---|---|---|---|---|---|
| First | 74 s | **356,147** | 12 to 21 s | 21 s | 205 ms; 3.9 s, and three failed | 13.8; 15.8 |
| Second | 27 s | 0 | 42 to 93 ms | 1.3 s | 38 ms; 122 ms | 11.9; 8.4 |
| Third | 8 s | 0 | 27 to 32 ms | 0.65 s | 34 ms; 115 ms | 10.9; 7.6 |

**The target is missed.** The first run collapsed within its first five seconds, with the generators' cores full, and did not recover. The cause was not traced.

No run reported a wrong answer. But in the other two **every generator still exited with an error**, whose text was not kept. With no failed request, that should mean that the final reconciliation did not finish.
It keeps 10,240 calls in flight, so it may have set off the same collapse. Those runs' books were therefore not fully checked.
