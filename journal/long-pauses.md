# Why a pause sometimes cost seconds

## The problem

A paused holder usually costs 0.22 to 0.27 s. [On a busy host](fifth-release-figures.md#failures-beside-each-other) one cost 3,363 ms and another 15 s, and no logs were kept.
[At full size](time-table-0.5-fenced.md#why-the-last-ones-were-last) a failed first campaign cost a second, and with a region away a short silence between two neighbours cost 1.5 s.

**Neither long pause was reproduced on real nodes.** The simulation showed waits of 2 to 4 s, with the causes below. Two of them in a row would make 3.4 s, but that is a guess. None explains 15 s.

## Method

Real nodes were paused for 5 s while a script stopped each of the others at random, for up to 300 or 400 ms about once a second. On four shared cores, 30 trials of c9f56fec cost 215 to 1,088 ms, ten of them with no such stops. Four were read. Their time went on detection, on a stopped heir, and once on two replicas that each took the other for first in line.

The simulation had never shown such waits, because **its nodes hold a few leases, so `StormTime` is zero there and a second in a real cluster**. For these runs it was multiplied by 2,000 and made to ignore the load, with `go test -overlay`. The runs had nine busy nodes, real routers, 57 ranges and round trips of 60 ms.
Each message and each decision of the slowest range was then printed. The simulation in the repository still has no storms, so the tests of these causes are in `internal/store/elections_test.go`.

## The causes

| Cause | Cost | Change |
|---|---|---|
| The time that an election is given outlived it. If the winner was deposed by a late rival or a failed move, every replica first waited out the rest | Up to 1.6 s each time | It ends when a leader is known |
| A voter ignores a quiet leader while it backs a campaign. That was meant for the old leader, and also hit the winner if its heartbeats were 53 ms late. Its first entry was dropped | 0.5 s, until it checked its followers | Only a leader that the replica has already followed is ignored |
| A holder waited for its move's deadline although the target had declined | 0.8 s | It calls the move off |
| An unanswered pre-vote was given a storm's time | 1.4 to 1.6 s each time | It gets 0.4 to 0.6 s, and more only for the measured round trips and lag |
| With a region away, a follower that misses its leader has no majority, and fetches. That makes the leader step down, which then held back for 400 ms while a neighbour with a shorter log tried first | 0.4 to 0.9 s | The leader is first in line afterwards, and the follower waits 150 ms before it fetches |

The last of those waits is the only new rule. It brings a busy node back to the 250 ms of 0.4. **Any other node whose link stays cut while a region is away now fails over up to 150 ms later.**

## What each change gains

Each figure is the worst wait of a write in a simulated run, in ms. The changes were added in the order of the rows or columns.

| Faults | Build | Median | 90% | 99% | Worst |
|---|---|---|---|---|---|
| A pause, among short ones and planned moves; 240 seeds | Before | 753 | 1,260 | 1,748 | 2,275 |
| | The backoff ends | 762 | 1,114 | 1,584 | 1,750 |
| | All, on a later commit | 719 | 1,077 | 1,454 | 1,791 |
| A region's cut, among short pauses; 240 seeds | The backoff ends, and a leader that steps down is first in line | 729 | 1,099 | 1,341 | 1,394 |
| | The winner is not ignored | 707 | 1,035 | 1,333 | 1,438 |
| A region's cut, while links lose everything for up to 150 ms; 120 seeds | All but the pre-vote's | 843 | 2,339 | 3,960 | 4,309 |
| | The pre-vote's too | 837 | 2,008 | 2,752 | 2,766 |

With a region away, the link between the holder and its neighbour was cut. These are medians of 16 seeds.

| The cut lasts | Before | First in line | Declined moves | The wait before a fetch |
|---|---|---|---|---|
| 140 ms | 731 | 504 | 504 | **315** |
| 240 ms | 1,215 | 617 | 617 | **501** |
| 400 ms | 754 | 722 | 722 | 724 |
| 3 s | 1,074 | 1,074 | **779** | 839 |

**Real nodes show no difference.** Nine shared 12 cores of a quiet machine, with 12,000 ranges and 40,000 requests a second, and the builds took turns three times. No request failed and no answer was wrong. Nine trials with stops are too few for waits that one simulated run in twenty has.

| Worst wait of a pause, ms | 38268087 | 9af425ae |
|---|---|---|
| Alone | 252, 225, 246 | 245, 238, 245 |
| Among stops of up to 300 ms | 553, 863, 600, 942, 510, 438, 1,095, 559, 536 | 706, 924, 871, 543, 428, 428, 619, 582, 430 |

## Wrong guesses, and what was not kept

- We expected a call or a stream that stays on the paused node, since a router's timeouts of 1 and 2 s add up to about 3.3. No trace that was read had one, and their clients left the paused node within 300 ms.
- A simulated call waited 2.7 s for a range that was served. It went through a gateway in the region that was cut off.
- Repeating a first pre-vote after two round trips and a tick gave 3,960 ms where 4,309 had been, because the second had a storm's time again. It would also make a slow pre-vote count as a second campaign, which may not stand again at once.
- Having the voter that passed a doubt on campaign first took 60 ms off the cut of 400 ms, and sent the lease to the far region.

## What is left

- **A request for a real vote that is lost still costs 1.4 s** in a storm, if every survivor is needed. A candidate cannot tell that from a slow answer, and a new campaign throws its votes away. A voter answers in order, so a pre-vote that is sent as a probe, with the candidate still standing, would show the loss in one round trip. That was not built. Real connections lose messages only when they break, or when a peer is timed out with some queued.
- **A hiccup of 120 ms brings long promises back for 750 ms.** A node that misses a peer's quick heartbeats stops marking its frames `Quick`. If it then fails, that peer takes 750 ms to time it out and to end its promise. This was the largest single wait in about half of the traces of 1.2 to 1.6 s that were read. Falling back only while frames arrive and quick heartbeats do not should cure it.
- The stalled disk's 482 ms was not traced.
