# Turns and ticks: where the prototype's gain had gone

## The problem

With [the driver](driver.md), a request still took 0.76 to 0.9 of release 0.2's CPU. A throwaway prototype had reached 0.63, and the target is half.
A node with eight cores served fewer requests than under 0.2, an idle node took more CPU, and a balance's p99 was longer.

## Method

Five nodes shared ten cores, with TLS, the default round trips, 6,666 ranges that began empty, and 48 clients. Each node had 4,444 `day` or 2,222 `night` requests a second.
Each run is 4 s of `workload ledger` after 5 s of warming up, with every answer checked. Each release was driven by its own client. The machine was a virtual AMD EPYC with 32 cores, and a second such cluster
ran on its other half. A run is called *disturbed* if the host withheld much CPU from it, or if it was the first on a new machine, which always spent longer in the kernel.

## Where it stands

| | 0.2 | 0.3 | Ratio | Target |
|---|---|---|---|---|
| `day`, µs a request | 266, 256, 248; 282 disturbed | 176, 169, 166; 212 disturbed | 0.66 | 0.5, **missed** |
| The same once huge pages have begun | | 162, 163, 156 | 0.62 | |
| `night` | 491, 457, 491 | 358, 322, 356 | 0.72 | 0.5, **missed** |
| Packets a second to peers, from each of 15 nodes | 3,900; 3,940 | 2,310; 2,310 | 0.59 | 0.5, **missed** |
| An idle node's cores, among nine | 0.089, 0.083 | 0.075, 0.072 | 0.86 | 0.05 core, **missed** |
| The same among five, on another machine | 0.075 | 0.075, and 0.092 before this work | 1.0 | |
| A saturated node with eight cores, requests a second | 98,000 to 112,000 | 107,000; 113,000 | | No less |
| A balance's median on `day`, ms | 0.9 | 1.2 to 1.3 | | |
| Its p99 | 6.2, 5.0, 5.2 | 6.6, 5.1, 4.5 | | No worse |
| A post's p99 on `day` | 65, 62, 61 | **70, 65, 65** | | No worse, **missed** |
| On `night` | 73, 65, 68 | 73, 65, 68 | | |

One of the runs with huge pages had p99s of 21 ms for a balance and 85 ms for a post. They were started early for those runs. The longer p99 of posts was there before this work, at 63 and 68 ms against 61, and was not traced.

On 90 four-core machines at 400,000 requests a second, the median node went from 0.90 core to 0.70, in a build that had other changes too.

## What each step gains

No feature had eaten the prototype's gain. It had four things that these runs of the product lacked, each worth a few percent.

| Step | `day`, µs before | After | |
|---|---|---|---|
| The driver takes the turns before and after each sync | 192, 182 | 184, 171 | Kept. Taking only the first gave 185 and 175 |
| [Steady replication](steady-replication.md) | 191, 186 | 192, 182 | Kept for `night` and for idle nodes |
| A tick of 0.5 ms, not 0.25 | 167, 173, 174 | 176, 169, 166 | Kept, though **its gain is within the noise**. Context switches fell from 1.22 a request to 1.05 |
| A tick of 1 ms, as in the prototype | 175, 169 | 164, 158 | Not kept. A balance's p99 was 7.1 and 5.4 ms, against 4.6 and 4.7. To try it, change `tick` in `driver.go` |
| [Huge pages](huge-pages.md) | 176, 169, 166 | 162, 163, 156 | The product had them, but starts after a minute of load, which no short run reaches |
| Rounds of 6 ms, not 3 | 192, 182 | 163, 168 | Not kept. A post's p99 went from 62 ms to 70, past its budget |

About a tenth of the requests in these runs had also been redirected, because the directory guessed the wrong holder for a new client. That was fixed after the first two rows and the last were measured.

### Who turns the loop

[The first driver that turned the loop](driver.md#who-turns-the-loop) lost because it took every turn. It was then too busy on a slow machine, and a failover's turns stood in front of reads. The choice is now made for each turn.
The driver takes it only if it is under 60% busy, no tick's work is due, at most 32 KiB of frames wait, and no turn has just been long. A turn that is long all the same is relieved by the watchdog.

### The tick

A post used to wait for a tick at five points, which is why 1 ms had broken its budget. Now the pass nearest to a round's end moves there, the end of a sync wakes the driver, and a commit is stored in the pass that found it.

Two kinds of caller pay for a tick many times over, so they keep 0.25 ms. A read with no stamp waits for passes on two nodes. A caller that waits for each answer gets one request a tick, which the driver
finds out by trying the short tick twice a second. With 1, 4 and 32 such readers, on a busy machine and with a tick of 1 ms, a node answered 2,700, 8,900 and 25,200 a second, against 2,200, 7,400 and 22,400 under 0.2.

### A large node's ceiling

| A saturated node with eight cores | Requests a second |
|---|---|
| 0.2 | 101,000; 112,000 |
| The driver hands back only clients | 74,000; 78,000 |
| It is never lent a client, and reads the peers | 69,000; 81,000 |
| It is lent nothing | 110,000; 113,000 |

The guess had been that clients were moving back and forth, and the third row rules that out. In this flood many reads wait for a peer's clock, and whoever reads the peer's reply answers them all. That was the driver, once a tick.
It now gives up every socket when it has had to hand clients back and the process uses 2.5 cores. It takes them again below 2.

It also judges its load over 200 ms and not 50, and hands clients back at 85% and not 75%. On 90 machines at the peak, before any region was cut off, each node had handed back 0.02 to 0.5 clients a second, and now hands back at most 0.04.

### Packets

Fifteen nodes on 28 cores, with 6,000 ranges and 19,000 `night` requests a second.

| | Packets a second to peers, from each node |
|---|---|
| [Before](packets-to-peers.md) | 2,480; 2,480 |
| Followers that no write waits for get a frame every 15 ms, not 9 | 2,370; 2,320 |
| And of two near followers, a leader hurries the one whose node shares more ranges with its own | 2,310; 2,310 |

The second step was expected to save several hundred, and its gain is within the noise. The price of the first is that a post waits up to 12 ms longer for the other near follower, when the hurried one has failed.

### Short rounds on a quiet node

A transaction's steps come in bursts, and each waited for the end of a round in which nothing else gathered. A node now saves up six unused rounds, and spends them as rounds of 1 ms. A busy node saves none.
In one run of `test/bench/transactions` on a busy machine, the medians from east to the three regions went from 86, 148 and 263 ms to 78, 145 and 258. At 100 a second through one account they were 84 and 83.
Cutting only the first round after a rest gained about 1 ms.

## What is left

These are shares of `day`, from `perf record -g` with a tick of 0.25 ms. No function has more than a few percent, and most of the time seems to be cache misses.

| | Share |
|---|---|
| Reading and answering sockets, with TLS and decoding. Half of it is the kernel | 26% |
| Reads and evaluation | 18% |
| The loop | 17% |
| Commits and flushes | 12% |
| The log | 9% |
| Go's scheduler, and the driver's sleeps | 7% |
| Garbage collection | 3% |

Half of 0.2's CPU would need both the 1 ms tick and the 6 ms round, and so longer waits. Rounds that neighbouring nodes begin together might halve the syncs and frames without that. They were not built.

An idle node spends 33% in the loop, 22% in Go's scheduler and monitor, 12% on the data directory's pulse and 8% collecting garbage. Huge pages for the code alone did not help it: 0.080 core against 0.075.
