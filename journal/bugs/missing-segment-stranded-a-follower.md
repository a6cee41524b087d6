# A missing log segment stranded a follower

**Found by** an independent test of storage, by a model.

## How it showed

An old segment was removed under a running holder. A follower that returned had not caught up after 186 s, and `status --check` passed.

## Cause

Entries are read back beside the loop, so a segment can be truncated during the read. Every missing file was taken for that, and the
read was tried again for ever.

## Fix

After such a read the loop looks at the entry again. If the log still keeps it in that segment, no truncation removed the file, and it
is damage. As with a bad entry, the node logs an error and drops the applied entries, and the follower gets a snapshot. Recycling a
segment that has gone missing no longer stops the node.

## Cost

None on a sound disk.

## Test

`TestAFollowerIsSentASnapshotIfItsEntriesWereInASegmentThatIsGone` in `store`. On real nodes the follower caught up in 2 s.
