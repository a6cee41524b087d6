# A full node took snapshots after any change of leader, and ran out of space

**Found by** an independent test of [the fix for recoveries on full disks](recover-on-full-disks.md), by a model. That fix caused it.

## How it showed

One node of five was below its reserve and needed snapshots. Two others restarted in turn. It installed 11 snapshots, fell from 135 to 49 MiB free, and later exited for lack of space.

## Cause

A full node had begun to accept urgent snapshots. A new leader counts no follower as caught up at first, so any snapshot that it queues then is urgent.

## Fix

A full node accepts one only for a range with fewer than five replicas, which is what a recovery leaves. With the finder's script it now stays at 135 MiB, and keeps running.

The finder suggested judging urgency by how long the range has failed to commit. That was not built, since it would change how every snapshot is scheduled.

## Cost

A range that has five replicas and needs a full node for its majority waits for room, as it did before. That was [narrowed later](full-node-never-hears-of-deletes.md).

## Test

`TestAFullDiskTakesAnUrgentSnapshotOnlyOfARangeThatIsShortOfReplicas` in `internal/store`.
