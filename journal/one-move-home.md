# Each lease goes home in one move

## The problem

On 90 machines at 400,000 requests a second, a region's return made 59,000 moves for 40,000 leases, and a request waited 2.8 s. The logs showed three causes.

| Cause | Size |
|---|---|
| A lease went to whichever home replica caught up first, and survivors evened out their counts as they emptied at different speeds | 13,000 moves for balance, and 26,000 at twice the load. East's nodes peaked at 996 to 1,847 leases |
| A move's election leaves each lagging replica leaderless. It asked every voter for entries, which they read back and sent unpaced, and which it dropped | 42% of six survivors' reading of their logs, and 78% on the worst |
| A node that began to shed load lifted the pacing of moves and of catching up | With two cores withheld, it went from under 100 moves a second to over 300, and from 20 syncs to 5. Its slowest request took 3 s |

## What was chosen

- A replica fetches nothing while an election is under way.
- For 20 s after a region returns, a lease waits for the healthy home replica that is first by policy. That one is caught up first. No lease moves to even out counts, and one that is away does not move for load either.
- Only a node that must give up all its leases lifts the pacing.

A prototype regrouped after any peer's return. That was wrong: one node's leases stay in its region, and only evening out brings them back, so they were away for 20 s more.
The rule now needs a whole region to have been silent. A node that has restarted does not know that, and relies on the order by policy to leave it nothing to even out.

The prototype, with 3,000 leases away, made 3,009 and 3,000 moves where 0.4 made 4,154 and 3,036. It fetched nothing where 0.4 fetched 27 and 29 MB. **Its worst waits were no shorter**: 0.53 and 0.79 s against
0.73 and 0.46, and 1.78 and 0.74 s against 0.82 and 1.02 beside a slow node. A slow holder makes those.

Old entries still share a peer's outbox with appends, and a holder may still choose a peer that is owed some for its quorum.

## What it gained

Nine nodes on three cores had 6,000 ranges and 6,000 requests a second, and east was cut off for 12 s. There were two alternating pairs of runs. The new build also has the new Raft and cohorts, so the waits are not this change's alone.

| | 0.4 | Now |
|---|---|---|
| Moves for 2,000 leases | 2,079 and 2,114 | 2,052 and 2,037 |
| The worst wait on the return, in ms | 500 and 530 | 310 and 252 |
| MB a second that survivors sent in the 15 s after it | 6.65 and 6.88 | 6.30 and 6.36 |

At this size there was little to save. No test yet shows that a move makes nobody fetch.
