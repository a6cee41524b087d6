# A node that was only late threw away what it needed to recover

**Found by** an independent test of a region's return, by a model. [`return-at-full-load`](return-at-full-load.md) **is still open**, though it now takes less spare CPU to avoid. All the changes below are in the product.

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
| G | It rations comparisons of logs in the same way. And a quorum that is only late does not make catching the others up urgent, which has no test of its own | The rationing and its test [went with cohorts](../cohorts.md) |
| H | A starved leader of a user range waits a lease's length more before it steps down, unless it has a rival. A starved node keeps sending entries to a late peer whose disk makes progress | `TestAStarvedLeaderWaitsLongerUnlessItHasARival`, `TestAStarvedNodeKeepsSendingToAPeerThatIsOnlyLate` |
| I | A starved follower waits as much longer for the renewals of a leader that it hears | `TestAStarvedFollowerWaitsLongerForALeaderThatItHears` |
| J | A turn looks at no more than 1,024 user ranges, or as many for each tick since the last turn. System ranges have an agenda of their own | `TestATurnLooksAtOnlySomeOfManyReplicas` |
| K | A node stays starved for 15 s after its last lag, if it is still short of CPU | `TestANodeStaysStarvedBetweenLagsUntilItHasCPUAgain` |
| L | A starved holder whose move must wait looks again only when it renews | `TestAStarvedHolderLooksAtALaggingTargetOnlyWhenItRenews` |
| M | A starved follower that waits to be caught up looks again after 9.5 s, and not 1.5 s | `TestAStarvedFollowerThatIsBeingCaughtUpSeldomLooksAgain` |
| N | The others wait for the first in line while it is campaigning, for up to 2 s by its dead leader's leases and not its load, or 4 s if they are starved. A returned node's few campaigns are rationed too, which has no test | `TestFirstInLineIsWaitedForThoughTheLastHolderHadFewRequests` |

C, G, J, L, M and N's longer wait for starved nodes [have since been deleted](../rows.md#rules-about-lateness), with their tests. [D and F followed](../campaign-window.md).

## The first results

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

## The second attempt

B to H were first left out, since `TestThrottledNodeGivesItsLeasesAway` had failed once with them. A throttled node is starved too. So a node that is giving its leases away is now exempt from the rationing, and one that is leaving from H, I and L.

By then the machine was slower. Nine idle nodes with 12,000 ranges took 1.8 cores, so the case's four cores were nearly full with no request and no fault. The runs below are therefore of the case's script with nine nodes and 900 requests a second, on more cores for each node. They are single runs of traced builds, beside other work.

| Build | Cores | Busy before | Worst wait in the cut | Fewest leased after the heal | Worst wait after it | 99% home | Failed |
|---|---|---|---|---|---|---|---|
| A | 4 | 57% | 1.1 s | 75% | 3.6 s | 14 s | 0 |
| A to H | 3 | 75% | 3.4 s | 83% | 2.5 s | Not in 45 s | 0 |
| A to J | 3 | 76% | 3.6 s | 87% | 1.5 s | 38 s | 0 |
| A to L, with no end to the waits of H and I | 3 | 70% | 5.0 s | 99% | 3.2 s | Not in 45 s | 0 |
| The same | 3 | 76% | 3.8 s | 91% | 1.5 s | 37 s | 0 |
| A to L | 3 | 81% | 2.2 s | 98% | 1.5 s | 34 s | 0 |

- **I.** With A to H, a cold start on two cores won all its leases, and then ran 400 to 500 campaigns a second that won nothing. Each had a ping for an answer, and the cores never emptied.
- **J.** In turns of over 250 ms, the keeper's reviews took 13.2 of 30.6 s. With J they took 5.5 of 22.7 s.
- **K.** Through a whole return, all nine nodes were short of CPU, but only one to four were starved in most seconds. So most promises were still short when a garbage collection came.
- **L.** Reviews rose from 13,000 a second to about 30,000 while leases waited to go home. With L they were still over 20,000, so it gains little by itself.

Two more runs of A to L, one of them with the window that is described below, came when the machine was quieter. The three cores were 61% busy, and both kept 98% leased, failed nothing and had their leases home in 11 s.

**The case itself failed six runs of six, and four of them collapsed.** The last row is the old build, run straight after the final one.

| Build | Busy before | Worst wait in the cut | Fewest leased after the heal | Failed |
|---|---|---|---|---|
| A to L | 87% | 10 s | 48% | 23,025 |
| A to L, and N | 78% | 4.7 s | 94% | 0 |
| A to N | 80% | 2.8 s | 53% | 15,286 |
| A to N | 85% | 6.7 s | 89% | 0 |
| A to N | 86% | 6.8 s | 2% | 68,592 |
| A to N, with J and N in their final forms | 92% | 10 s | 7% | 44,104 |
| A | 96% | 10 s | 1% | 97,016 |

- **N.** By shortly after the heal, A to L had started 7,750 campaigns out of turn for leaders that were silent. The next run had 2,380 in all.
- **M.** By the code, 40,000 returned replicas looked again 26,000 times a second, which is about what the trace had above its usual rate. Its gain was not measured.
- **J's first form had a flaw**, which the first five runs had. An overloaded node had three turns a second and 2,500 reviews, so it was mostly at the limit, and its renewals waited behind the rest. The limit now grows with the time between turns.

## What failed in the second attempt

- **Waiting with no end.** At first H and I had no limit. The leaders of a region that was cut off then led for the whole cut, since their nodes stayed short of CPU.
- **N at first seemed to do nothing.** In a run of nine nodes, the third in line had shorter timeouts than the first, which was starved, and so went first all the same.
- **N first added fixed times for starved nodes.** `TestTwoFaultsCostUnderTwoSeconds` then took 1.63 and 1.85 s in 22 tries, where 42 without N took at most 1.54 s. The times now go by the number of leases, and are the same as before for the case's.
- **A window of 192 campaigns under way**, for ranges that no request waits for. Side by side, the cut's worst wait was 1.0 s with it and 1.3 s without. That is too little for one run to show, and it was not kept. It was not tried on full cores.
- **Longer leases on starved nodes** were considered, and not built. Renewals are most of an idle node's work, so only this would help cores that are full with no requests. But a lease's length never falls within a tenure, and replicas date a range by it. Feeds' marks also rest on a renewal every 5 s.

## The cost

A has no known cost. A node that dies while its peers are starved is replaced after 750 ms and not 250. A single user range that is stuck, on a node that is heard, can take 1.5 s longer to be replaced if its replicas are starved. If the first in line cannot win a range while it campaigns for others, the next waits up to 2 s for it, or 4 s if starved. On busy cores, leases take 35 s or more to go home, and a node that had missed 80 MiB caught up in 69 s where it had taken 56 s.

## What is left

- **The survivors need more than their share of the cores.** The kernel gives each of the 18 nodes 0.22 of a core. After the heal, a node with 2,500 leases had three turns a second on that, while one with none spent nearly as much on 45. Only moves relieve the first, and its lag has by then stopped them. Most of the second's work is heartbeats and frames, which do not slow down when CPU is short.
- **A starved holder still stops renewing** once a majority's echoes are over a second old. In the worst run renewals fell to 570 a second, of 4,800. Renewing through that was not tried.
- **Promises still lapse on full cores.** The heartbeats' own goroutine was held up for 300 to 700 ms, usually in a second with many garbage collections. No promise is relied on for that long, and one node has over 5% of the leases.
- **A cold start still swings** on cores that cannot carry the renewals. An idle node's heartbeats wait for its loop.
- **A region's loss makes requests wait until most of its elections are over.** They nearly all start before any lag shows, so one that a request comes to wait for cannot go ahead.
- Clients' attempts rise to three to five times their requests while leases are missing.
- A node with no leases and no requests used as much CPU during the cut as it had when it served. On each tick it looks through all its replicas for one that has a majority. Each change in a peer's condition has the keeper review every lease, and the allocator's survey took 4 to 8% in a collapse.

## The patience was too long

An independent test of this change, by a model, starved five nodes, killed two and cut one link. The leaders had lost their majority, but the replica that had one still heard them and so was no rival.
With a patience of 8 s, all 160 such ranges went over 10 s without a lease, where they had taken under 4 s. With 3 s, two still did in one trial of two.
It is now 1.5 s, and five trials took at most 5.9 to 8.6 s. In one of them a system range, which gets no patience, took 3.7 s. `TestAStarvedLeaderWithNoMajorityLeavesTimeForASuccessor` fails with 8 s.

**The table of changes and the results above are those with 8 s.** Some of their gain has probably gone with it.

## A failover can still be late

A later independent test, by a model, repeated that case with 600 ranges, on five nodes that shared one core with ten busy loops. In an upgrade that was not final, two trials of six went over 10 s, to at most 10.7 s, and a system range once took 5.5 s.
A new cluster took at most 8.8 s in six trials, and 0.3 went over in one of three. The cause was not traced, and no fix was tried.

The simulation misses the limit at the final version too. With four seeds each and turns up to 50 ms late, the longest gap was 1.5 s. With 100 ms one seed had 13 s, with 200 ms three had over 10 s, and with 400 ms all had a range with no lease for the 20 s that were watched.
That is `starved-failover-is-late`. [Two of its causes](late-ticks-send-no-frames.md) have since been fixed.
