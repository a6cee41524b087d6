# Rounds: batching on purpose

## The problem

The first loop turned once a millisecond and sent whatever it had. Nine nodes at 40,000
requests a second each synced 585 times a second. On five nodes, scheduling and system calls
were about a third of the profile. On two-core virtual machines the network's own work for our
packets took as much CPU again as the store.

A post may take 15 ms beyond its round trip, and was using about 9.

## What was tried

Nine nodes, 12,000 ranges, default round trips, profile `day` at 40,000 requests a second. One
run each, on machines that other work shared, so only large differences mean anything.

| | Where | Cores a node | Syncs a second |
|---|---|---|---|
| Turn every 1 ms | one 32-core machine | 1.51 | 585 |
| Sync and send once in 3 ms, frames after the sync | the same | 1.24 | 316 |
| The same | nine two-core machines | 0.55 to 0.94, with a mean of 0.47 idle | |
| And hurry only the appends that a write waits for | the same | 0.45 to 0.91, with a mean of 0.62 idle | |

A write waits for a round at the leader, at the follower and at the leader again, so 3 ms is
about the most that the budget allows.

With replicas placed 2+2+1, only the nearest other region decides when a write commits. The
follower at home has a whole round trip in hand, and the farthest is not needed. In the last row
above both got a frame every third round. The farthest now waits for the beat, and the round grows
when CPU is short: see [the road to full size](full-size.md).

Only one of the two followers in the nearest region is needed, too. Each leader now hurries the nearer, and its stand-in gets
the write within 8 ms. Small lags are ignored in that choice, so that all of a node's ranges count on the same few peers. A link
whose round trip stays inflated also spaces its frames by a quarter of the excess. Neither was measured alone. With them, nine
one-core nodes sent 730 to 1,070 frames a second where they had sent 840 to 1,430.
