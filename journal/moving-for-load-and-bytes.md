# Moving replicas for load and bytes

## The problem

Both halves of a split stay on the same five nodes. Evening out by count then moved whichever ranges came first, which were mostly others. On 18 nodes, two of east's six served all of 75 busy neighbouring merchants,
and one node had 2.4 to 2.9 times its share of their new data. [An earlier entry](placement-by-load.md#a-hot-holder) had ruled out moving replicas for load, since a lease is cheaper to move. That holds until both nodes at home are busy.

## Three measures that do not fight

One score that mixes count, bytes and load needs weights, and a noisy load would move 64 MiB. So each measure has ranges of its own.

| Measure | Moves | Starts at | Kept from being undone by |
|---|---|---|---|
| Load | The holder's replica, of a range with an eighth of `--split-load` | Half of the node's capacity and three times `--split-load`, for 20 s. The receiver must end with at most two thirds of the giver's load, and no replica at home may be that cool already | No move for counts makes a node that hot. A range that still has a thirty-second of the limit keeps its place at home |
| Bytes | Any replica of a range with an eighth of `--range-size` | A gap of a tenth, of four ranges, and of a twentieth of the giver's room | No move for counts opens such a gap with a large range |
| Count | Any other | 4% | |

The trigger for load needs both a rate and a shortage of CPU. A machine whose host withholds CPU looks full, and copying ranges off it is the wrong cure for that. The price is that small machines need a lower `--split-load`.
The rate alone was the first rule, but 1,600,000 requests a second put the average node of 90 at more than twice that rate. Under Zipf traffic some neighbour is always a third cooler, so nodes with CPU to spare would have copied their busiest ranges.
Bytes had the same flaw. One busy merchant opens a gap of four ranges within minutes, however empty the disks are. The results below are from before these conditions were added, as was the model's table.
Nine nodes with CPU to spare and `--split-load 20` took `day` at 900 a second for two minutes. They installed 67 snapshots without the conditions and none with them, in one run each.

Moves for bytes keep to the window. All regions have the same slope, so a range walks. That does not work for load, which only the home region has: the other three replicas hold the range within three nodes.
Moving those first would take up to five copies before the holder was relieved. So a move for load may stretch a range, towards a node with at most 24 peers, and the usual tidying then brings the others along.

These moves change the figures that called for them, so a learner cannot be judged afresh as others are. Its holder remembers the move, and a new holder drops the learner.

## Results

On 18 processes, in two runs for load and one for bytes.

| | Before | Now | Even |
|---|---|---|---|
| The busy merchants on east's two busiest nodes | 100% | 39% and 44% | 33% |
| The fullest node's share of the new data | 2.4 to 2.9 | 1.12 | 1 |

The second run for load lasted 180 s. Its six half minutes had 1, 11, 44, 16, 4 and 3 moves, so it had nearly come to rest, and was not seen to.

The model in `weight_test.go` has 90 nodes and 3,000 empty ranges, and adds a whole span at once, with exact figures for every decision.

| Span | Rule | Moves of its replicas | Of other ranges | Most on one node | Most peers |
|---|---|---|---|---|---|
| 400 large ranges | Counts alone | 1,315 | 5,921 | 227 ranges | 14 |
| | With bytes | 7,004 | 12,800 | 45 | 14 |
| 40 ranges, 60,000 requests a second | Counts alone | 0 | 522 | 30,000 | 14 |
| | With load | 89 | 680 | 7,500 | 15 |

**Walking is dear.** Each of the 2,000 large replicas was copied 3.5 times, since a hop is two nodes at most. A jump of all five replicas would copy each once. It needs a plan that outlives a holder, and was not built.

## The cost of a survey

Placement was asked about every lease at every survey. A holder's ranges have few sets of nodes, so it is now asked once for each set, policy and order of size and load.
`BenchmarkIdleSurvey` fell from 20 to 22 ms to 2.3 ms, on a busy machine. With large ranges it takes 2.3, 2.2, 2.8 and 3.5 ms at 30, 90, 300 and 999 nodes.

## A region that comes later

Only `init` took round trips, so a later region was the farthest. Peers' heartbeats cannot tell, because such a region has no peers until it has replicas. So its nodes time calls to the others, and store the least.
A stored figure is replaced only by one that is a third lower, since noise in a distance would move a fifth of all replicas.

Counting the new region for every policy was the first plan. Its first node would then be sent a replica of every range of the region next door, before the operator had started the second. So it counts only for policies that name it.
A cluster whose `init` had no round trips measures none, since its policies' order is documented to decide.

## With the later conditions

The two trials of the results above were run again with 0.5, once each, and **moved almost nothing**. Two nodes served 95% of the busy merchants, and the fullest had 2.36 times its share of the new data.
Their nodes have CPU and disk to spare, which is when the conditions that were added later hold replicas still. So only the model shows these moves at work now. A trial needs small disks and a CPU quota.
