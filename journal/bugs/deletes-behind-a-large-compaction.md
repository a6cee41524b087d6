# Deleting every key freed nothing on full nodes

**Found by** an independent check of clients' records and full disks, by a model. It is partly fixed, and open as `deletes-behind-a-large-compaction`.

## How it showed

Five disks of 600 MiB were filled through the API, and then every key was deleted. Three or four nodes stayed full. Their free space swung between about 40 and 112 MiB,
as one compaction ran out of room again and again.

## Cause

Level 0 had more than the disk had room to rewrite. Pebble starts a failed compaction out of level 0 again at once, and prefers it to a manual one. So `Reclaim` waited for ever,
and never came round to flush the later deletions, which would have made that compaction small.

## What was tried

| Change | Result with the finder's script |
|---|---|
| A refused compaction fails at once, and the next one pauses. Before, it paused with its output on the disk, which then looked too full for a flush | Not enough alone: 11 nodes of 15 stayed full. It is kept, for the flush below |
| A full node also flushes new deletions every five seconds, whatever `Reclaim` is waiting for | 19 nodes of 20 freed their disks within 50 s. The other was below a third of its reserve, where nothing is compacted |

It costs a small flush every five seconds while keys are deleted on a full node.

## What is left

Pebble need not take the newest tables into the compaction, and with only some keys deleted it may still not fit. A full fix has to bound the size of a compaction
out of level 0. That would change how every node compacts, and was not tried.

## Tests

All are in `internal/storage/state/crowded_test.go`. `TestSomeDeletionsFreeSpaceBehindACompactionThatFindsNoRoom` is expected to fail. That the node calls the flush was shown only on real processes.
