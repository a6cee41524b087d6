# A node that was only late threw away what it needed to recover

**Found by** an independent test of a region's return, by a model. [`return-at-full-load`](return-at-full-load.md) **is still open**. Of the changes below, **only A is in the product**. B to H and their tests are [a patch](../attempts/starved-nodes-hold-on.patch).

## The case

Eighteen nodes with 23,976 ranges share four cores, at 1,800 requests a second. East is cut off for 20 s. To pass, 95% of the ranges must have a valid lease in every
sample of the 45 s after the heal, no request may fail, and none may wait over 3 s.

A traced build wrote a line from each node's loop twice a second. It counted messages by kind, and sorted each leader by why it could not serve: no majority of promises, promises of a streak that it
had yet to prove, an expired lease, or an election or move under way. The trace took about 2.5% of the CPU.

## The trace

This is the cluster's cold start, with no requests and none of the changes. Rates are for each second. A settled cluster needs 4,800 renewals.

| Second | Served | No promises | Unproved | Expired | Longest turn | New streaks | Renewals | Stepped down | Catch-ups queued |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 9,473 | 1,105 | 963 | 0 | 576 ms | 6 | 1,787 | 0 | 2,378 |
| 14 | 7 | 15,804 | 228 | 3 | 1,109 ms | 33 | 3,269 | 4 | 7,362 |
| 16 | 3,276 | 9,260 | 4,086 | 36 | 677 ms | 84 | 3,481 | 1 | 15,332 |
| 20 | 0 | 17,466 | 0 | 175 | 874 ms | 70 | 3,014 | 38 | 24,812 |
| 23 | 4 | 15,094 | 320 | 1,015 | 1,119 ms | 98 | 2,899 | 1,179 | 35,443 |

It took two minutes to settle. The cut then did the same, with up to 10,483 leases unproved at once.

**The loop is that lateness was handled as failure, and each way of handling a failure discards something that costs work in every range to get back.**

1. The cores fill, and turns of the loop take from half a second to two. Promises lapse.
2. A lapse ended the streak, so the holder owed an entry in each of its ranges.
3. Renewals were allowed by the tick, and long turns miss ticks. They fell to 2,300 a second in one return, and leases expired.
4. A peer that was late counted as silent. Its queued entries were dropped, so it was owed a ping and a read from the disk in each range.
5. Leaders stepped down, up to 8,387 in a second, whether or not anybody could replace them. Each late renewal became an election, and lag had by then slowed elections to a few hundred a second.

All of that work leads back to the first step. Two things filled the cores to begin with. During the cut, the isolated replicas compared their logs every 1.5 s, which was 42,000 of the cluster's 74,000 messages a second. After it, catching up went at full speed through any lag.

## The rule

**A starved node keeps what it has until somebody else wants it, and work that can wait gives way at the first sign of a queue.** Starved means, as before, that its rounds have grown and most of its links lag by 25 ms.

| | Change | Test |
|---|---|---|
| A | A lapse ends a streak only if a candidate asks during it. The model of support already allowed that, for a voter whose clock was paused. The messages are the same, so older nodes gain too | `TestPromisesThatLapseWithNoElectionCostNoRenewal` |
| B | Moves that have not finished use up the allowance for moves | `TestMovesThatHaveNotFinishedHoldOthersBack` |
| C | A tick that was missed still adds its renewals | `TestRenewalsKeepUpWhenTicksAreMissed` |
| D | A returned node holds its campaigns back for as long as its leaders' pings keep coming | `TestAReturnedNodeAwaitsPingsWhileTheyKeepComing` |
| E | A starved node gives its peers the timeout of 750 ms, and promises as long | `TestAStarvedNodeGivesTheLongestTimeout` |
| F | A node that is short of CPU halves its moves and catching up for each 8 ms of lag, four times at most until the lag is 250 ms | `TestWorkThatCanWaitGivesWayBeforeANodeIsStarved` |
| G | It rations comparisons of logs in the same way. And a quorum that is only late does not make catching the others up urgent, which has no test of its own | `TestAMinorityThatIsShortOfCPUFetchesInTurn` |
| H | A starved leader of a user range steps down only for a rival. A starved node keeps sending entries to a late peer whose disk makes progress | `TestAStarvedLeaderStepsDownOnlyForARival`, `TestAStarvedNodeKeepsSendingToAPeerThatIsOnlyLate` |

## Results

The rows are single runs, in the order run. No answer was wrong. **The changes were not measured alone.** Other work filled the machine's other cores, and the same load took from 66% to 91% of these four, which outweighs most of the changes.

| Build | Cores busy before | Worst wait in the cut | Fewest leased after the heal | Failed requests |
|---|---|---|---|---|
| None | 83% | 10 s, the timeout | 55% | 2,874 |
| A | 87% | 2.8 s | 34% | 10,302 |
| A and B | 66% | 1.8 s | 88% | 0 |
| A to E, and a pause of eight lags between batches of catching up | 89% | 10 s | 3% | 59,446 |
| None | 91% | 10 s | 0% | 26,352 |
| A to F | 83% | 10 s | 2% | 51,657 |
| A to G | 91% | 8.4 s | 0% | 51,876 |
| A to H | 87% | 10 s | 81% | 19 |

The traces say more than the verdicts do.

- With A, a cold start began under 10 streaks a second where it had begun up to 100, and had a few hundred leases unproved where it had had 4,000.
- With G, the cut had 6,000 to 8,000 comparisons and answers a second, and both runs had nearly all their leases 10 s into it. Without G, four runs of six had not by its end.
- With H, 11 leaders a second stepped down in the 40 s after the heal, against 742 in the run before. Lapses still came, and passed within about 4 s.

## What failed

- **Pacing alone failed again.** The three runs with more pacing and without H were the worst of all, and worse than both runs with no change. A likely reason is that slower catching up prolongs a collapse once it has begun. So B, D, E and F should each be raced against the whole, on a quiet machine.
- The pause of eight lags was replaced by F.
- We expected one function to stand out in a collapse. Four profiles were flat: the loop took 33 to 52% of the CPU, of which the keeper's reviews were 10 to 19 points, and garbage collection about 10%.

## Why B to H were not kept

With them, the simulation and 200 fresh seeds passed. So did the fault tests of failover, overload, returns, storms, frozen machines and slow holders, once or twice each.
But `TestThrottledNodeGivesItsLeasesAway` failed in one run of two: 85 leases were still on the node 5 s after it had decided to give them away. That was not traced. A throttled node is starved too, and
F and G may have kept it from catching its targets up. The patch now exempts a node that is giving its leases away, and only that test has been run since. It passed six runs of six in 6.1 to 8.8 s,
beside the unchanged build's 5.3 to 6.9 s, with a limit of 10 s. That is too few runs to trust, and the case itself was run only once with H.

With A alone it passed ten runs of ten. Four took 5.4 to 6.8 s, beside the unchanged build's 6.1 to 6.8 s. Six shared their cores with other fault tests and a build, and took up to 9.8 s.
The tests of overload and returns were run with A to H, and not with A alone.

The next step is to try C, G and H alone on top of A, and to run that test twenty times.

## The cost

A has no known cost. With the patch, a node that dies while its peers are starved is replaced after 750 ms and not 250. On busy cores, leases go home later: in the traced run of A to H they were not home after 45 s.

## What is left

- **Promises still lapse on full cores.** The heartbeats' own goroutine was held up for 300 to 700 ms, usually in a second with many garbage collections. No promise is relied on for that long, and one node has over 5% of the leases.
- **A cold start still swings.** An idle node's heartbeats wait for its loop. With A to H, served leases fell from 23,775 to 412 once, and were back after 30 s, though nearly all kept their leaders. Followers then started 1,500 campaigns a second, for 300 acquisitions.
- Clients' attempts rise to three to five times their requests while leases are missing.
- A node with no leases and no requests used as much CPU during the cut as it had when it served. Each change in a peer's condition has the keeper review every lease, and the allocator's survey took 4 to 8% in a collapse.
