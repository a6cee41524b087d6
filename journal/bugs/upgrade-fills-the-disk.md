# The upgrade from 6117f8f filled disks

**Found by** an independent test of the operator's tools, by a model.

## How it showed

Five nodes had 770 MB of values and 700 MiB free, against a reserve of 512 MiB. After the upgrade all five were full, and stayed so. Every put got `DISK_FULL`.
With 560 MiB free, one node ran out altogether and exited. No data was lost.

## Cause

Giving a value its checksum writes it again, and the old copy stays until a compaction. Before a lease that ran at full speed, eight ranges at a time. Pebble
lets hundreds of megabytes wait above the last level, and counts only deletions as garbage, so a full node's reclaiming did not free them either.

## Fix

The engine remembers where it has left old copies. With less than twice the reserve free, each step of the rewriting first compacts them away, down to one write
buffer's worth, and a node rewrites one range at a time for its leases.

The first version kept the eight ranges. Each flush then spanned them all, so each compaction rewrote much of the store, and on a busy machine 19 of 20 ranges
had no lease after 100 s. One at a time, all had a lease after 22 s, free space never fell below 507 MiB, and every put succeeded. That was one run, on a less busy machine.

## Cost

With ample space, nothing but one more `statfs` for each 512 KiB. Without it, leases come one range at a time, after the upgrade and after a failover to a node that has yet to rewrite them.

A compaction needs room while it runs, so a node can still dip below its reserve. It then needed a quarter more before it took writes, which was
[a bug of its own](upgrade-leaves-a-node-full.md).

## Test

`TestABackfillNeedsNoRoomForASecondCopy` in `internal/storage/state`.
