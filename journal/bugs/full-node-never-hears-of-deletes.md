# A full node that was behind refused the snapshots that would have freed it

**Found by** an independent check of clients' records and full disks, by a model.

## How it showed

One node of five was below its reserve, and was paused until it needed snapshots. Every key was deleted. It refused the empty snapshots and stayed full.
When two other nodes died, no user range had a lease, with three of five nodes up.

## Cause

A full node refused snapshots by its own state, whatever their size. But a replica that is behind the log learns of deletes only from a snapshot.
[An earlier fix](full-node-takes-snapshots.md) had closed the one way round that.

## Fix

A full node takes a snapshot that is smaller than what it replaces. That is the replica's size, or the disk space of the snapshot's keys if that is more. Neither is enough alone:
the size is of other keys once the range has split, and the disk space is compressed. With the finder's script the node now frees its disk, and the ranges outlast two more failures.

## Cost

Such a snapshot borrows from the reserve until a compaction frees the old keys. It stops at a third of the reserve, as others do.
A range that has grown, and needs a full node for its majority, still waits for room.

## Test

`TestAFullDiskTakesASnapshotThatFreesSpace` in `internal/store`.
