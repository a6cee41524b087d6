# Placing by room and load

## A region that returns

After an outage all of a region's nodes have been silent for longer than `--dead-after`, so the first to boot was given every replica.
On 6117f8f it went from 51 replicas to all 123, and it now stays at 51.
Each heartbeat now says since when its node has been up, and a region rebuilds nothing until some node has been up for `--dead-after`.
Any holder can tell that from one reading, with no memory of the outage.

A cap of some multiple of a node's share was considered and not built. Shares come from nodes' last reports, and a dead node that had only
just joined would make the cap block ordinary repairs. Counting nodes needs no shares: a region rebuilds unless most of its nodes, and more
than two, are dead. Beyond that, a node far above the mean is only the last choice.

## A full disk

A node below its reserve sheds replicas. Evening out by count would then fill it again, so a node with under twice its reserve takes no
replica that could go elsewhere or stay. With 30 ranges on nine nodes, a node was empty 21 s after its disk reported no room.

## A hot holder

Release 0.3 replaced these rules with [ones that know a node's capacity](heirs-by-capacity.md).

A lease moved for load only if it was a fiftieth of the gap, so a hot group's holder kept all its light ranges. On 6117f8f two nodes stayed
at 31 and 29 leases with one hot group. They now settle at 1 and 59.

The first rule shed light ranges whenever one node had twice another's load. `TestBalancingComesToRest` found a cycle at once: moves for count
carried light ranges up a chain of nodes, each tolerably busier than the last, and the top one shed them to the bottom. So shedding now starts at
a fixed load, and no move for count may add load to a node above it unless it evens the load too.

Replicas are not moved off a node for load. It would copy up to 64 MiB to shed a few writes a second, where a lease sheds reads for nothing.

## Filling a new disk

With ranges of 56 MiB a wiped node was filled at 119 MB/s, and the worst write waited 90 ms, in one run on five nodes with almost no other
requests. No change was made for it. The limit is each sender's, and a receiver has none but its 48 snapshots at a time.

## What a node's capacity leaves out

[Capacity](heirs-by-capacity.md) counts CPU alone, and takes all requests to cost the same. A container's quota counts only as far as Go rounds it, which is to two cores or more.
Without Linux's `/proc`, other programs' use of the cores is not seen.
