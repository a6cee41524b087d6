# Where a failover's second goes

The loss of a hot node cost 1.4 s on 90 machines, and nothing said why. Each new holder now [times the steps](../docs/monitoring.md#finding-out-why-requests-are-slow).
The first trace was of nine one-core nodes, at 45,000 requests a second with 15% of each core taken. These are milliseconds, for a killed node's range with about 1,000 requests a second.

| | Detection | Turn | Election | Commit | Apply |
|---|---|---|---|---|---|
| At first, on a noisy machine | 754 | 0 | 483 | 231 | 65 |
| At the end, in a good run on a quiet one | 234 | 0 | 92 | 88 | 57 |
| The floor | 250 or a little less | 0 | 30 | 30 | 0 |

Detection fell because a busy node no longer gets a longer timeout. The client's window and the driver also came in between, so the table is not the gain of this page's changes.

## Uneven logs

A busy range always has entries in flight when its holder dies. A candidate that lacks one loses. A winner that has one spends a round trip on finding out who does not.
Followers now relay their unapplied entries to each other when the leader has been quiet for half its timeout. That time was idle anyway.

These are worst waits in the simulation, in milliseconds, over ten seeds with round trips of 60 ms.

| | Without relays | With |
|---|---|---|
| The holder is killed | 420 to 513 | 425 to 448 |
| Its region is | 546 to 897 | 483 to 579 |
| The same, with the heir in the far region | 577 to 2,815 | 573 to 580 |

Having the voter with the longer log stand at once was considered. It would give the hottest ranges to the nearest region whatever its room.

## Planned moves

A move took three round trips, because the target applied the release before it acquired. It now forecasts a release as it does a write. Writes in flight still waited three, since the old holder
left its term before their acknowledgements came. It now holds its vote until they have. In the simulation that second change took the worst wait from 191-200 ms to 135-150 ms, at round trips of 60 ms.
A move has not been timed by itself on real nodes. On saturated ones it can take a second.

## Putting quiet ranges off: a wrong guess

An election costs its winner about 0.2 ms, and more than half of a node's ranges have no caller during a failover. So their elections were spread over a second, each going at once if a request came.
With CPU to spare a kill cost 0.42 s, in one run. On busy cores it lost. The ranges that had been served released their backlog, and the later elections competed with that and took two to three times as long.

| One run each | Kill | Pause | Region |
|---|---|---|---|
| Spread, in three variants | 1.09 to 1.19 s | 1.21 to 2.56 s | 2.83 to 2.86 s |
| Spread, on a noisier host, with 22,531 requests failed | 3.56 s | 5.22 s | 5.00 s |
| All at once | 0.91 s | 1.03 s | 3.76 s |

It is kept as [a patch](attempts/spread-quiet-elections.patch). Ranges with callers still go first in the queue.

## Elections that were started again

In a region's loss, over a hundred ranges campaigned twice or more, and those elections took up to 2.4 s. They had only been slow. After 400 ms the candidate began again and threw its votes away, or a rival did.
An election now gets up to a second more when the failed holder had many leases and requests. The slowest batches of later runs had at most two such ranges in a region's loss, unless the host starved the nodes. The price is that a candidate which dies in a storm is replaced that much later.
The longer time for a slow move, and the shorter wait after a split vote, have not been measured by themselves.

## Results

These are worst waits in seconds, for the fault and then the return, with the generators on seven cores. Each row is one run. Three runs in which the host withheld over 300 CPU seconds are left out. Each of those failed requests.
The last three also [hold requests back](attempts/elections-before-requests.patch) during a storm. Its gain could not be told from the noise, so it is not in the product.

| | Cores busy before | Kill | Pause | Region | Failed |
|---|---|---|---|---|---|
| As it is | 85% | 2.11, 1.64 | 0.90, 0.98 | 2.84, 5.02 | 1,260 |
| With a hot merchant | 74% | 0.92, 0.55 | 0.73, 1.52 | 1.48, 2.63 | 0 |
| That again, on a noisier host | 81% | 0.94, 0.56 | 5.23, 5.28 | 1.09, 5.36 | 74,884 |
| With no heirs | 77% | 0.90, 0.61 | 1.18, 1.07 | 1.92, 0.88 | 0 |
| Holding requests back | 76% | 0.83, 0.54 | 1.05, 1.08 | 1.45, 2.87 | 0 |
| That again, on a noisier host | 81% | 1.15, 0.99 | 1.09, 2.25 | 1.64, 2.30 | 0 |
| That, with a hot merchant | 75% | 0.81, 0.43 | 0.68, 0.41 | 1.87, 1.60 | 0 |

**The targets of 0.8, 1.5 and 0.6 s are missed.** With CPU to spare a kill cost 0.47 s and a pause 0.46 s, in one run on a noisy host, against a target of 0.40.

What is left in a failure is the CPU of 650 to 1,300 elections on each successor, and its votes in the others', on a core with a fifth to spare. The next step was [to make an election cheaper](cheaper-takeovers.md).
In a return, the traces show moves that took up to a second, and healthy nodes that lost leases. Those have not been traced further.
