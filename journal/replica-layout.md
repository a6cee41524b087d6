# Which nodes keep a range

## The problem

Nodes that share a range exchange a frame every 100 ms, so a node's idle cost follows
its number of peers. With replicas chosen at random, every node is every other's peer.
With fixed groups of five, one node inherits all of a dead node's leases. The layout
also has to survive joins and departures, with each holder deciding alone.

## Options

| Option | Finding |
|---|---|
| Random nodes in each region | Measured: 89 peers at 90 nodes, 997 to 999 at 1,000. Counts in one region differ by up to 552 replicas |
| Cells of 24 nodes | Not built. The 25th node has no cell to join, and splitting a cell moves much of its data |
| Prefer nodes that are already peers, going by heartbeats | Not built. Holders act at once on reports that are seconds old, so each would hand an empty node different peers |
| One ring for each region, laid over one another | Chosen |

Each region's nodes are spaced evenly on a ring, and a range keeps within a window of
four. That depends only on the list of nodes, so holders need not agree on anything
else. A node's place comes from its *seat*, the lowest number free in its region, read
with its bits reversed. Successive joiners therefore land far apart, and a replacement
lands where its predecessor was. Distances are whole numbers, because every node
computes the first layout for itself and floating point differs between processors.

## A new cluster

All figures come from the model in `internal/rules/placement/layout_test.go`, which has
descriptors and no data, run at the sizes shown. *Spread* is the widest gap between two
nodes of a region. *Heirs* is the fewest nodes at home among which a node's leases are
shared when it dies.

| Nodes by region | Ranges | Peers | Spread, in replicas | Heirs |
|---|---|---|---|---|
| 2, 2, 1 | 12,000 | 4 | 0 of 12,000 | 0 (the lone node) |
| 3, 3, 3 | 12,000 | 8 | 1 of 5,334 | 2 |
| 30, 30, 30 | 120,000 | 20 | 3 of 5,335 | 6 |
| 334, 333, 333 | 1,300,000 | 20 to 22 | 4 of 5,207 | 6 |
| 90 | 120,000 | 22 | 4 of 6,669 | 22 |
| 45, 45 | 120,000 | 21 | 3 of 6,668 | 10 |
| five of 18 | 120,000 | 14 to 24 | 3 of 5,335 | 4 |
| 40, 30, 20 | 120,000 | 19 to 28 | 2 of 8,001 | 6 |
| 60, 20, 10 | 120,000 | 15 to 46 | 2 of 16,001 | 6 |
| 45, 44, 1 | 120,000 | 14 to 89 | 2 of 5,334 | 0 (the lone node) |

The bound holds for regions of like size. A node in a much smaller region has more
peers, since every range needs a replica there.

## Joins and departures

`Topology.Next` returns one move for one range. The runs start from 90 nodes and 12,000
ranges, where an east node has 667 replicas, and go on until no move is left. The model
has exact counts, which a real allocator will not.

The first version let a range overhang its window by one node, on the guess that every
join would otherwise move much data. The strict window costs little for a single
change and a third more under churn, and keeps peers fewer, so it was chosen.

| Change | With overhang: moves, most peers | Strict: moves, most peers |
|---|---|---|
| One node joins, and takes about 620 | 829, 23 | 921, 22 |
| One node is lost | 922, 22 | 922, 22 |
| One node is replaced | 667, 20 | 667, 20 |
| 90 nodes become 180 | 29,713, 26 | 30,112, 20 |
| 100 random joins and losses | 104,427, 31 | 138,289, 27 |

Replacing a node took 1,174 moves when balancing ran beside repair: it filled the empty
node, and the repairs then overfilled it. So repairs go first.

Two weaknesses remain. Only neighbours are compared, so under churn a region's counts
differed by up to 9%. And `Next` does not look at who is paired with whom at home: after
the 100 changes the worst node had 2 heirs, down from 6.

## A window of three

The tables above are for a window of four. Frames then proved dearer than anything else on small machines, and their number
follows the peers. Ninety processes with 120,000 ranges ran on about 20 cores, three times with each window, alternately,
at 20,000 requests a second. That saturated the machine, which is the case that matters.

| Window | Peers | Heirs | Idle cores a node | Requests that failed | Worst wait |
|---|---|---|---|---|---|
| 4, until c4d0012 | 20 | 6 | 0.11 to 0.14 | 80 to 9,944 | 13.6 to 15.2 s |
| 3 | 14 | 4 | 0.11 to 0.14 | 0 | 0.9 to 10.3 s |

Three was chosen. A dead node's leases now go to four others, which each take a quarter more. Two would leave only two
heirs, and was not raced under load. The runs of joins and departures were not repeated.
