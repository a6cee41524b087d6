# Each replica is one row of memory

**The loop's work for a renewal, a takeover and a return fell, but none met its target.** Most of what is left is spread over messages, wake-ups and system calls. The rows are not the flat columns without pointers that were planned.

## The profile

After [cohorts](cohorts.md), no function stood out. A step of one range waited for about fourteen pages of memory, and a message that found its replica cold cost 1.6 to 2.7 µs.
A takeover exchanges about eighteen messages among the survivors, so its messages alone cost more than the target of 26 µs. [A later profile](what-a-takeover-costs.md) found the visits to cost more than the messages. To go far below today's cost, ranges would have to share their votes. That is a new protocol, which nodes of 0.4 do not speak.

## The design

| Choice | Why |
|---|---|
| Raft's state, the members' progress, the log's newest terms and the first proposal are inside `Replica`, with what a renewal needs first | A step touches most fields of one range, and few of the next. Columns would cost a miss for each field. A step now touches about seven pages |
| Deadlines, leaders, stances and gaps are columns | Those are scanned for all ranges |
| A renewal extends its grant in place, and its command shares an allocation with others | It now allocates under 1.5 times over five replicas, all to grow the log's index |
| A leader checks its followers when the last one answers | That spares it a second visit, to memory that has gone cold |
| A follower that has missed up to 1 KiB is sent its entries, and no ping | That cuts a return from 83 messages for each lease to 73 |
| The allocator plans once for the ranges of one kind that are short of a voter | Its surveys were 18% of the extra CPU of a region's cut |
| Routine work ends its rests on the store's tick | Each rest was a wake-up of its own |

`Replica` had 212 methods and has 65, which a test keeps under 80. The others went to parts such as `Leadership`, `Election` and `Takeover`. Each part embeds its replica, so the parts are not sealed off from each other. Eleven fields are still exported.

## Results

All runs compare 9773b577 with c9a3fd04, on a shared 32-core Xeon machine that other work kept full. Other changes landed between the two, so the whole processes' gains are not all this one's.

The store's benchmarks count the loops' CPU over all replicas, in µs for each range. Both builds ran the new harness, side by side. The last two rows include the renewals of their seconds.

| Benchmark | Before | After | Allocations |
|---|---|---|---|
| `Renewal` | 33, 36, 27 | 23, 24, 28 | 8.5 to 3.6, with the ticks' own |
| `Takeover` | 84, 83, 70 | 62, 76, 58 | 27 to 13 |
| `PlannedMove` | 142, 120, 120 | 84, 91, 102 | 54 to 34 |
| `Region/cut` | 301, 289, 296 | 215, 205, 196 | 164 to 124 |
| `Region/return` | 448, 445, 423 | 308, 311, 304 | 169 to 128 |

`test/bench/ranges cost` counts the whole processes.

| | Before | After | Target |
|---|---|---|---|
| Renewal, µs | 62, 68, 59, 49 | 37, 43, 43, 52 | 18, **missed** |
| A region's cut, µs | 218, 230, 306, 287 | 275, 190, 183, 213 | |
| Its return, µs | 923, 777, 896, 804 | 551, 687, 549, 596 | 80, **missed** |
| Takeover after a kill, µs | 413, 387, 377, 450 | 342, 303, 213, 162 | 26, **missed** |
| Idle node, cores | 0.040, 0.041, 0.039, 0.039 | 0.032, 0.034, 0.035, 0.037 | 0.035, **missed** once |

**The benchmark had a flaw.** A new cluster evens out its leases, and up to 2,700 of those moves could fall in the idle phase. That raised a renewal's cost, and lowered all the others. It now repeats that phase until the leases rest.
The table leaves out three pairs from before that was noticed. It also leaves out one later run of the new build, which had only a wait for six calm seconds. Three of those four runs of the new build had a negative cost for a takeover, and 70 to 143 µs for a renewal.
Only the last run before and the last two after had the final form of the benchmark.

## What was not done

- **One pass over the log for a node that returns.** Reading entries back is under 3% of a return's extra CPU.
- **Huge pages.** Forcing them took about 12% more off the loop's time in one run. We did not adopt them, since the kernel can stall a process while it assembles one.
- **More moves at once.** A return takes a dozen rounds of moves, and the frames and wake-ups of those rounds are about 40% of its cost. Fewer rounds would leave more ranges without a lease at one time.

An idle node still has about 1,000 context switches a second, and a third of its CPU goes to Go's scheduler. The lab's delayed links cause some of those.

## Rules about lateness

The case is that of [lateness-undoes-leases](bugs/lateness-undoes-leases.md), whose letters are used here: eighteen nodes, 23,976 ranges and a region that returns. Runs watched about 20 s after the heal, and not 45 s.
They are single runs on a machine that other work kept full. To pass, 95% of the ranges must have a lease in every sample.

These rules are deleted: C with the allowance for renewals, the rest of G, J, L, M, N's longer wait, and two exceptions for starved nodes, in queued moves and in proving a new streak.

| Cores | Build | Busy before | Fewest leased | Worst wait | Failed |
|---|---|---|---|---|---|
| 4 | Before rows | 63% | 76% | 0.7 s | 0 |
| 4 | Rows | 71% | 98% | 0.7 s | 0 |
| 4 | With the deletions | 71, 71, 69% | 98, 98, 98% | 0.6 s | 0 |
| 4 | Also without F, N, the patience of H and I, and the slowing of moves | 70, 70% | 93, 98% | 0.7 s | 0 |
| 4 | Also without the pacing of elections | 71, 67% | 65, 98% | 0.6 s | 0 |
| 4 | With the deletions and later changes, watched for the full 45 s | 76% | 97% | 0.6 s | 0 |
| 3 | Rows | 78% | 98% | 0.8 s | 0 |
| 3 | With the deletions | 76% | 93% | 0.9 s | 0 |
| 3 | Also without F and the slowing of moves, and then more as above | 80, 84, 76% | 94, 98, 95% | 1.2 s | 0 |
| 2 | Rows | 98% | 4% | 10 s | 24,975 |
| 2 | With the deletions, and [frames that no tick puts off](bugs/late-ticks-send-no-frames.md) | 90, 91% | 72, 59% | 2.5 s | 0 |
| 2 | Also without H and I | 90, 88% | 50, 74% | 10 s | 0, 14 |
| 2 | Or without the slowing of moves on nodes that have CPU | 95% | 41% | 1.8 s | 0 |

The second run without H and I also lacked the slowing of moves. One run cannot tell 93% from 98% on such a machine, but H and I clearly matter on two cores. So the other rules stay. On two cores the case still fails, but it no longer collapses. Other changes landed between the first run on two cores and the later ones, so the frames may not be the whole reason.
