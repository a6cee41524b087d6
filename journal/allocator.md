# Moving replicas with no master

## The problem

Each holder decides for its own ranges, from nodes' replica counts that are up to 6 s old.
When an empty node joins, every holder sees the same gap, and each could close it alone.
Leases also move all the time, so the holder that begins a move often does not end it.

All figures are from labs on one 32-core machine, with round trips of 30, 75 and 45 ms and
checked ledger traffic. Other work kept its load average between 20 and 100. Each figure is
one run unless it says otherwise.

## No memory of a move

A holder that finds a learner does not ask why it is there. It asks placement for the
range's next move with that node as the favourite, and promotes the learner if the answer
names it. Its own moves take the same path, so a move for a node that has since come back
is called off with no further code. Logging the intent in the descriptor was not built: it
would still have to be checked against the present.

Dead nodes stay on their rings, as nodes that take nothing. Leaving them out would change
the regions' shares, and so rebuild a lost region elsewhere with no command.

## Filling a new node

Nine nodes grow to twelve, with 1,200 ranges. The new nodes' share is 1,500 replicas.

| A holder counts each of its own moves as | Result |
|---|---|
| One by each of its peers | 3,293 snapshots. A node reached 669 replicas where its share was 600 |
| Two by each peer, and only ever to hold a move back | 1,514 moves, in 30 s. But a node that returned to a region of two got its 264 replicas, and stuck at 48 of 200 leases |
| Two for each part of the region's replicas as large as its own (chosen) | 1,495 moves, in 26 s. That node got 65 leases |

The second failed because only two of eight holders had the ranges whose home was that
region, and all had equal budgets. Holders now also move at a speed in proportion to their
part. Counts on the frames between peers would be fresher, but a new node is nobody's peer.

The price is a slow tail, since each heartbeat allows only half of what is left. With 12,000
ranges the new nodes had 90% of their share after about 55 s, and were within 5% of the
others after 91 s, with 14,526 moves for a share of 15,000.

The same correction spread a wiped node's replicas over its neighbours, which then gave them
back: 546 moves for 336 replicas, and 29 s until even. Naming the new node as the old one's
heir made that 334 moves and 8 s.

## Splitting for load

The store counts a range's requests, and not their keys. Splitting at the middle by size
would cut a range seven times to isolate one busy merchant of 75, and for ever under keys
that only rise. So a busy range is sampled twice, and split only where both samples agree.
That costs other requests one atomic load. Reads spread over 100 groups, at three times the
limit, were on four ranges after 39 to 50 s in three runs. One group, and rising keys, stayed on one.

## What testing on real processes found

- **Removed replicas kept their space.** Ranges of a few keys were freed, but after ranges
  of 50 MB a node with no replicas still had 80 MB: Pebble compacts only under further
  writes. The allocator now compacts the gaps between a node's replicas. Decommissioned
  nodes then went from 27 to 46 MB down to 5 kB.
- **Peers only grew.** After three nodes joined 36, each shared ranges with 20 and some had
  27 links. Two nodes vouched for each other on their frames, and vouching kept the link.
  They now have 20 to 22.
- **A split and a move made one wait.** A merchant's new range was sent home 16 ms after it
  got its lease, and a write waited 340, 360, 360 and 450 ms in four runs. The keeper now
  serves a new lease for 200 ms first.

## Results

No request failed and no answer was wrong in any run. The limit on a wait is 400 ms.

| Work | 1,200 ranges, 2,000 requests/s | 12,000 ranges, 10,000 requests/s |
|---|---|---|
| Growing to twelve | 26 s, worst wait 210 ms | 91 s, 260 ms |
| Decommissioning three, in turn | 14 s, 190 ms | 55 s, **530 ms** |
| Restarting nine, in turn | 76 s, 220 ms | 143 s, **640 ms** |

The larger run is a miss: 155 of 3.1 million requests waited over 400 ms, at a load average
of 50 to 100. In the second of the 640 ms wait, a node that was not being restarted fell
silent, and the run's logs have two stalls of the shared disk. The 530 ms wait is of the kind that
[outgoing snapshots caused](snapshots-install.md#posts-that-wait-while-a-cluster-shrinks).

| With 1,200 ranges and 1,000 requests/s | Took | Moves |
|---|---|---|
| A wiped disk, 668 replicas | 5.0 s | 666 |
| An old copy, 802 replicas | 7.4 s | 800 |
| A dead node, 533 replicas, `--dead-after 20s` | 27.5 s | 532 |
| Its return, until even | 54 s, worst wait 390 ms | |
| A lost region decommissioned node by node, 1,600 replicas | 13.5 s, worst wait 170 ms | 1,884 |

Two more waits are at the limit, and not reliably under it:

- Moving one merchant from east to west takes about 4 s. With the 200 ms pause, its writes'
  worst waits were 310, **400** and **410** ms, at a load average of 75. The lease is on its way for
  195 to 275 ms of that.
- While ranges and the directory split at 64 KiB, the worst waits were 210, 310 and **440** ms. The
  last came 100 ms into the run, when the client had nothing cached.

At the default size, 150 MB of random values and 150 MB of zeros each split into three ranges.

## Moves with no CPU to spare

With twelve nodes on two cores, growing makes requests wait seconds. The guess was that too many moves run at once, so a node whose
rounds had grown was allowed one at a time. In one run each, growing took 76 s in place of 40 s, and its worst wait was 2.7 s in
place of 2.9 s. Shrinking, which counts as repair and was not changed, gave 0.9 and 3.1 s in the same runs. So the
noise is far larger than any gain, and the limit was not kept. What those requests wait for was not traced.

## Idle cost

The allocator's own part of a survey of 6,667 replicas takes 12 to 16 ms
(`BenchmarkIdleSurvey`). A node with no requests and no troubled peer surveys every 20 s,
which is under 0.001 core. The store's part, and the effect on a whole idle node, were not measured.
