# Where a request's CPU goes, and what did not cut it

## The problem

A request on small stores cost 195 µs, and the target is about 104. A throwaway prototype had reached 70, so the guess was that
features added since had eaten the gain. They have not. The prototype's largest steps were never built.

## Method

Unless a row says otherwise: five nodes with four threads each, 6,666 ranges that start empty, default round trips, no TLS, and 12,000
to 16,000 `day` requests a second for 6 to 20 s. Two builds ran side by side, each with its generator on five cores of a 32-core AMD EPYC
virtual machine that other work shared. One build against itself differed by up to 3% that way, and by 37% from one minute to
the next. So a small gain is given as a share of the profile.

Profiles are from `perf record -g -C CORES`, filtered by process. The first was taken with `-p`, which put the scheduler at 17% and not 10%
and raised a request from about 200 µs to 297, probably because it rearms a timer at each switch.

## The profile

At 0382ec9, in one run of 20 s. The kernel is 29%, spread over these rows.

| Stage | Share | The prototype's step | Built? |
|---|---|---|---|
| The scheduler: a node switches threads 6,000 times a second | 12%, and 3% more in those that wake others | One thread that polls sockets, writes the log and applies | No |
| The loop, but for sending | 20%, of which the Raft library is 8% | A Raft of our own, and replicas in flat arrays that are prefetched | No |
| Clients' frames: sockets, decoding, queueing, encoding | 12% | Plain frames on polled sockets | The frames only |
| Nodes' frames | 6% | The same, on one connection for both directions | The frames only |
| The log | 10%, half of it `fdatasync` | Reused segments, written directly | Reuse only: [direct writes gained nothing](full-stores.md) |
| Reads and evaluation | 19% | Every held counter in memory, and fewer keys a post | A table of rows, and one key for a merchant's numbers |
| Applying and flushing | 8% | Followers write sorted runs, with no memtable | No. Shelves sort, and still insert |
| Collection | 9% | Not in the prototype: reused requests, and lists kept encoded | No |
| The lab's delayed links | 2%, and the wake-ups of their timers | | |

Of its two steps for full stores, Pebble's tuning is built, and tiered runs are not.

What has been added since is within those rows, and is small. Sending and reading quick heartbeats is 1.1%, checking grants with their stamps 1.0%,
and all checksums and hashes 1.0%. Admission's calls are 2.7%, nearly all of it waking a worker or a writer. The lab's record of
overwritten sectors, for power cuts, is 1.3%. Evaluation is 5.5%, and used to be done five times.

With two threads a request cost 226 µs, beside 251 with seven. [Four are kept for the tails](threads.md).

## What was kept

| Change | Measures | Before | After |
|---|---|---|---|
| The agenda's heap holds its own times | Its share when idle; when busy | 3.7%; 0.6% | 2.1%; 0.2% |
| The index holds the first 23 bytes of each start key | Finding a request's replica | 1.6% | 0.9% |
| [Room for 4 s of garbage](gc-pacing.md), not 2 | Collection's share, and memory | 7.6%, 238 MiB | 3.2%, 302 MiB |

Each row is one run, and both sides of the last had the huge pages that were then taken out.

Those three and huge pages, with some unrelated fixes, against 0382ec9. These are three alternating runs on a 32-core machine with nothing else on it,
but whose host has other tenants: nine nodes, 12,000 ranges, and 40,000 requests a second for 12 s after 6 s of warm-up.

| | 0382ec9 | After |
|---|---|---|
| µs a request, with the lab's seven threads | 201, 211, 221 | 215, 184, 177 |
| The same with four threads, pinned to two cores a node | 172, 188, 170 | 172, 155, 169 |
| p99 of balances with seven threads, ms | 5.8, 5.3, 5.4 | 8.6, 4.3, 4.0 |
| A busy node's memory, MiB | 293 to 313 | 400 to 411 |
| An idle node's cores | 0.059, 0.069, 0.065 | 0.060, 0.067, 0.057 |
| An idle node's memory, MiB | 119 to 120 | 126 to 130 |

The medians fell by 13%, 2% and 8%, and all the ranges of CPU overlap. The host withheld 60 s of CPU from the first run after the change, and 32 s
from the last before it. Both targets are still **missed**.

The same without huge pages, which is what was kept, at 64a8cc9:

| | 0382ec9 | 64a8cc9 |
|---|---|---|
| µs a request, with seven threads | 217, 210, 192 | 212, 202, 186 |
| p99 of balances, ms | 6.9, 5.0, 4.7 | 5.5, 4.3, 3.5 |
| A busy node's memory, MiB | 300 to 305 | 405 to 416 |
| An idle node's cores, over 10 s from 5 s after the start | 0.067, 0.064, 0.063 | 0.072, 0.070, 0.070 |

Each pair gained 2 to 4%, and the ranges overlap. **The idle figure is worse, and that is not explained.** One more collection in so short
a reading would about account for it, but other commits also lie between the two.

## What did not help

| Tried | Result |
|---|---|
| Huge pages for the first 256 MiB of Go's heap | An idle node went from 0.092 core to 0.082, and a busy one from 240 µs to 235, once each. But `TestHundredsOfLargePutsInFlight` failed five runs of ten, with worst waits of 320 to 730 ms. Without them it passed all 13, with 240 to 400 ms. The cause was not found: a fault on a huge page may take long |
| Reading 16 replicas' memory side by side before stepping or reviewing them, so that cache misses overlap | The loop fell from 45% to 40% of an idle node, and from 22.5% to 22% of a busy one. The idle total stayed at 0.088 core, and the busy one went from 235 to 231 µs. The library's structures can be reached only through its methods |
| A decoder of requests with a few allocations, like the client's of responses | Decoding was 3.3%, and became 3.5%. The cost is probably fresh memory, and not the number of calls |
| Workers write their own responses, with no hand-off to the stream's writer | 5 to 7% fewer switches. 217 and 245 µs became 218 and 245 |
| That, and a stream's reader runs its own requests | 21% fewer switches. 178 and 217 µs became 174 and 196. Not kept: a read that waits on the disk would stop its whole stream, and arming a timer against that wakes a thread again |
| Profile-guided optimisation, again, now with many ranges | 235 and 208 µs became 239 and 213 |
| Reusing the lab's buffers for overwritten sectors | Its writes were 3.1%, and became 2.7% |

## What is left

No stage is over a fifth, so half the CPU needs most of the prototype's design: one polling thread, a Raft with flat state, and followers
that skip the memtable. An idle node is 45% loop, 23% scheduler and monitor thread, and 14% collection.
