# Cheaper takeovers, and successors that are not late

[The last trace](election-storms.md) ended with the CPU of 650 to 1,300 elections on each successor. A run on 90 machines then added two things.
A fifth of a failed node's ranges waited 359 ms for their turn, and a region's cut ran 62,000 campaigns for 40,000 leases.

**The aim was to make a takeover several times cheaper. It is a quarter to a third cheaper.** The late successors and the needless campaigns did not recur in the next run.

## What a range costs

`go test ./internal/store -run xxx -bench 'Takeover$|PlannedMove' -benchtime 5x` runs five stores with 1,300 ranges in one process.
The counts are steady. The times are from a busy shared host, where one build gave both 96 and 302 µs, so trust only the runs that were made side by side.

| A takeover, each row with those above it | Messages | Allocations | Successor, µs | Each voter, µs |
|---|---|---|---|---|
| Before | 31.5 | 216 | 126 | 44 |
| The acquisition joins the first append | 21.5 | 192 | 85 | 30 |
| The notice of its commit is not acknowledged | 18.5 | 192 | 89 | 39 |
| The keeper does not look at a voter three more times | 18.5 | 189 | 88 | 29 |
| Before, and at the end, side by side | 31.5, 18.4 | 216, 202 | 126, 96 | 51, 35 |

The last row also has timestamps for feeds and steady replication, which came meanwhile.

A trace of one range showed the waste. The empty entry and the acquisition went in two appends and got two replies. The first reply ended Raft's probe, so Raft sent the
acquisition again, and that was acknowledged too. Pre-votes were not the cost: the first in line [already skips them](quick-elections.md).

A planned move fell from 51 messages to 35. Its old holder's 136 µs then fell to 64 when refused moves got a queue. Each had been decided twice on every tick until its turn.

Suspecting a peer and timing it out each took a pass over all of a node's replicas. A flat list of leaders now picks out those concerned. The benchmark has no others, so that gain was not measured.

**The floor** is 12 messages: a vote and an append for each of three voters, with their replies. The successor must visit each range five times, twice for its syncs.
At an estimated five cache misses a visit, that is about 10 µs. The rest is more misses, spread thinly: the Raft library is over a third of the profile and two thirds of the 26 KB of garbage,
and the largest single line, at 6%, is the first read of the descriptor. One request for all of a node's ranges would not help, since decoding is 2% and frames already batch by node.
A large gain needs elections that do without the library.

| Tried, in three runs that alternated in one process | Successor, µs | Each voter, µs |
|---|---|---|
| Neither | 92, 95, 111 | 37, 33, 37 |
| Prefetch the replicas of 16 messages together | 137, 102, 113 | 39, 28, 44 |
| Process the groups after every 16 messages | 103, 109, 130 | 35, 38, 38 |
| Both | 85, 95, 80 | 26, 27, 20 |

Both together look like a gain. They are on the path of every write, where they were not measured, so they are kept as [a patch](attempts/prefetch-and-rush-elections.patch).
That also has the shortest rounds during a failover, and holding requests back. Their race on busy cores showed nothing, because the host withheld 300 to 750 CPU seconds in five runs of six.

## Where a busy core goes

`perf` watched two one-core successors through a kill and two through a region's cut, at 24,000 requests a second with the cores 71% busy.
The loop had half of one successor's CPU during the region's elections, and that includes its ordinary work.

**A garbage collection began in the middle of all four**, and took 86 to 116 ms of CPU. The elections' own garbage brings it on. A node that suspects a busy peer now
lends its heap half of the headroom more, for 2 to 3 s. The collection still comes, once the backlog has had time to drain. The gain has not been timed by itself.

## Late and needless campaigns

| Seen | Cause | Now |
|---|---|---|
| On 90 machines, one successor noticed after 548 ms and the others after 250 | Its host was withholding CPU. A node that has been paused or deaf excuses its peers, which fits the 548 ms | Heartbeats list who has timed out, and three such reports end the excuse. The second in line also moves up as soon as the first goes quiet |
| 22,000 needless campaigns in a region's cut | The region that was cut off timed its nearer neighbour out some 20 ms before the other, and thought meanwhile that it had a majority | A campaign waits, for at most 400 ms, until a majority is heard and misses the leader too |
| On one core, 19 elections took 1.6 s | They campaigned twice. Probably the first pre-vote came before the voters had missed the leader, and was ignored | The same rule |
| Up to 200 ms in `turn` for the first in line | Read from the code: a lagging node let news of its peers gather, and a region's nodes time out a few milliseconds apart | A serving peer's silence is told at once |
| On one core, 230 ranges took about 1.6 s | The second in line's turn came after 490 ms, while the first was still starting its quiet ranges' campaigns | It waits until the first has asked for no vote for 200 ms. In the next run no range went to it |

These are one run each on 90 four-core machines at 400,000 requests a second. The second has many other changes too, and lacks the one for garbage.

| | Before | After |
|---|---|---|
| A node's loss: the slowest range of each successor, in four faults | 0.37 to 0.86 s | 0.34 to 0.46 s, and one range 0.59 s |
| The clients' worst waits in those | 0.66 to 1.0 s | 0.47 to 0.83 s |
| A region's cut: campaigns for 40,000 leases | 62,000 | 40,113 |
| The slowest range of each successor | up to 1.4 s | 0.45 to 1.18 s |

**The targets of 0.6 s for a node and 1.5 s for a region are still missed there.**

- The 0.83 s was that one range. Another region's replica won it after a `turn` of 232 ms, which is what follows a vote that is refused for a short log. Why no relay had mended the log is not known.
  The request then paused before it followed the redirect, which it no longer does. Cutting the 232 ms would let a voter depose a slow winner, so that was left.
- The region's worst wait was 1.74 s. The slowest requests spent 1.4 to 1.6 s of that before their last attempt was sent, so the rest is the draining of the clients' backlog.

On one quiet machine, in one shortened run each at the end, with no request failed:

| Nine nodes, 12,000 ranges | Worst wait | Earlier runs | Target |
|---|---|---|---|
| Spare CPU at 40,000 a second: a kill and a pause | 0.53 and 0.54 s | 0.42 to 0.52 s | 0.40 s |
| One core each, 70% busy at 45,000 a second: a pause, and its end | 0.73 and 0.30 s | 0.7 to 5.2 s | 0.8 and 0.6 s |
| The same: a region's cut, and its return | 1.93 and 1.25 s | 1.1 to 2.8 s | 1.5 and 0.6 s |

So with spare CPU there is no sign of a gain, and it may be worse. That run was not traced, and no old build ran beside it.

## The client's side, and reset connections

With 300 ranges and little load, the worst waits were 367 ms for a pause, 374 for a kill and 353 for a stalled disk. The takeovers themselves took 333, 353 and 354 ms.
So requests are parked at the successor before it has won, and the client adds at most about 30 ms.

A refused connection proves a crash long before the timeout does. But the promises run for 250 ms all the same, so only the election's round trip could be hidden, and only for a kill.
The worst wait is judged on pauses and cuts too, so it was not built.
