# A rollback with no witness in reach

**Found by** a review of the journal and documents, by a model.

## How it showed

Nodes 4 and 5 were down while 1, 2 and 3 acknowledged a write. All stopped. Node 3's block device was rolled back, and it started beside 4 and 5.
They served without the write. At 6117f8f nothing reported that when 1 and 2 returned, and some ranges never got a lease again. An older copy
that was started with `--moved` did the same.

## Why it cannot be seen

Take two runs that agree until the snapshot of node 3 is taken. In the first, 1, 2 and 3 lose power at that instant. In the second they go on and
acknowledge the write, and then the snapshot is put back. Now start 3, 4 and 5 with 1 and 2 silent. Every bit on their disks and every message that they
receive is the same in both runs. In the first they are an honest majority, and must serve. So they serve in the second too.

Only something outside the disk could tell the runs apart, such as a counter in hardware. Having four of five acknowledge each write would also do, and would
stop writes whenever a region with two replicas is lost.

`--moved` is the same case by the operator's word. A current copy and an old one differ only in what the silent peers know. Without the flag the copy waits for
them. Making it wait with the flag too would leave no way to move a node while two of its peers are dead and the system ranges need it.

## What is done instead

A witness that can be reached [is waited for](slow-witness-is-passed-over.md), with `--moved` too. When the others return, the old disk is proved old, each range
serves one history, the other is kept in `conflicts/`, and `status --check` fails until an operator has dealt with it. [The lost log](../lost-log.md) tells how.

## Tests

`TestTheHistoryThatLosesAConflictIsKept` in `internal/store`, and `TestAForkedClusterServesAgainAndKeepsBothHistories` in `test/faults`.
