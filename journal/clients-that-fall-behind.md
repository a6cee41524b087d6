# A client that falls behind

## The problem

[At full size](time-table-0.5.md#why-the-last-ones-were-last), three generators of thirty fell behind at 1.2 million requests a second and stayed there, with half a core idle. That failed 2.0 million requests and hid the nodes' limit.

One machine shows it. A generator with four threads on one core sent 27,000 `day` requests a second, with TLS, and was stopped for 3 s. A request then cost 40 µs in place of 31. Waits grew to the timeout, and 18,694 requests failed.
That took a noisy machine: a second run recovered in 11 s.

| Cause | Change |
|---|---|
| Each waiting request had a goroutine, with 8 to 16 KB of stack | `ledger` has `StartBalance`, `StartPost` and `StartList`. They share both halves of each step with the waiting calls, and take a goroutine only for a rare one |
| Each list copied its entries' data, which was half of all garbage | A started list's entries are read-only, and share memory with the cache and with other lists |
| Each shard draws the arrivals of all, with three powers for each. That was 12 to 15% of the CPU | A bound decides most draws. A test shows that it changes none |
| One goroutine started every request | There is one for each core |
| Streams were woken under the router's lock | They are woken after it |

## What a review of the fair queues found

| Finding | Change |
|---|---|
| Reads that had joined another never rested, so each sweep looked at them all | Every call that only waits now rests, on a timing wheel |
| If the joined read ran out of time, each joiner became a request of its own, just when the node had no room | The youngest leads the rest |
| A read that younger ones had joined could be passed over as late | It is not |
| The 64 slots for unsent reads lost a hot key once many others waited | They are a map |
| A sweep walked every known node twice | It walks those in use |

A second's sweeps of 100,000 waiting calls took 42, 44 and 44 ms before, and 36, 36 and 35 after. Most of the rest is finding each call's route, once a second. The other changes were not measured by themselves.

## What it gained

Five nodes had two cores. The generator shared two others with four busy loops, sent 14,000 requests a second, and was stopped for 2 s. The order changed in each of three rounds.

| Generator | µs for a request | Seconds until waits were under 400 ms |
|---|---|---|
| Before | 29.5, 31.5, 32.1 | 3, 3, and not in the 7 that were left |
| With started calls and shared lists | 22.8, 25.3, 24.1 | 2, 2, 2 |
| With everything | 21.1, 19.6, 23.4 | 2, 1, 1 |

At 23,000 a second, one run of the old generator stayed 3 s behind and answered 19,000. The new one was 0.4 s behind at the end.
**None of this has been run at full size.**

**The limit** is about 4 µs. A request brings 4 KB of lists on average, which must be compared and in part decrypted, and needs two lookups and a share of a frame. So we are at five times that.
With 15 nodes and 14,000 requests a second a request costs 42 to 45 µs, against 46 to 50 before. Over a third of that is system calls and wake-ups for frames of one or two requests, and it shrinks by itself once the cores are full. Nothing else in the profile has over 5%.

## Calls that ended late

A started call has no goroutine to see its deadline pass, so at first only a sweep's look ended it. In `TestOverload`, on a busy machine, a timeout of 3 s then ended after up to 5.8 s.
A trace showed passes of up to 860 ms over 80,000 calls, of which two thirds were pauses. A resting call was woken only when a pass began, and perhaps just before its deadline, so it could need two.

Deadlines now have a timing wheel of their own, which every slice of a sweep turns. That took 2.1 s of CPU in three floods of 15 s, nearly all of it to fail the calls.

**The wheel alone made things worse at times.** Ending calls counted as a slice's work, so it doubled the pause, in which yet more fell due. One pass took 5.7 s. The pause is now 20 ms at most.

Four pairs of floods ran in turn, on four cores of a busy machine, at 24,000 requests a second:

| Client | Worst wait before, s | After | Answered before, thousands | After |
|---|---|---|---|---|
| Usual, with disk pauses | 4.26, 3.85 | 3.15, 3.27 | 256, 284 | 280, 262 |
| No window | 4.58 | 3.25 | 276 | 247 |
| No window, with disk pauses | 3.62 | 3.38 | 287 | 253 |

Three of the four pairs answered fewer afterwards, and the runs are too few and too noisy to say whether that is real. Service was normal 2 or 3 s after all eight, so late deadlines were not shown to slow recovery.
A process that is starved still ends calls late. With the machine's load at 200, one flood had a wait of 8.4 s.

## What failed

**Starting requests on half of the cores.** It left one goroutine to a generator with two. On a quiet machine with 32 cores, at 64,000 a second, that used 1.2 to 1.5 cores and stayed behind in two runs of three, in which the host withheld much CPU. The old generator recovered in two of its three.
A started call does more of its work in the goroutine that starts it, which we had not reckoned with. That benchmark was not repeated after the cure.

**A longer gap between frames for a client with many nodes.** The gap was 125 µs for each node that owed answers, up to 2 ms. In two pairs of runs it saved 2 and 4% of the generator's CPU and none of the nodes', and the median balance went from 1.4 to 2.4 ms.
Go already stretches the usual 500 µs to a millisecond.

## Not built

- **A window that follows a write's time.** A window binds only if a caller's *mean* answer takes over 200 ms. That needs writes of 1 s on `day`, or 290 ms on `night`. The node could count each slow write as several answers, and add those to the caller's spare window, with no change to the protocol.
  But a write is also slow when replication is full, and the window would then grow with the overload. It needs a flood on separate cores to judge.
- **A post that keeps its place.** A round of archiving turns away every post that has waited through it, and that post joins its flow again at the back. So a hot merchant's posts drain last. Ordering a flow by deadline would cure that, and would let short deadlines jump the queue.
- **Payments without goroutines.** `marketplace` still has one for each transfer or hold that waits.
