# Deleting every key freed nothing on full nodes

**Found by** an independent check of clients' records and full disks, by a model. It is fixed for a node that has just become full. The rest is open as `deletes-behind-a-large-compaction`.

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

## The fix

[Stripes](../stripes.md) bound the size of a compaction. Five disks of 600 MiB were filled, and every other key was deleted. Without stripes, three nodes were still full after 50 s.
With them, all five had freed the space within 10 s, in both of two runs. The first of those had an earlier way of choosing the bounds.

## What is left

A stripe must still fit. It may have a sixth of the reserve, and more if level 0 is far behind, while compactions must leave a third. So a node that other files have taken down to about half of its reserve can still be stuck.
No rule can end that altogether, since a compaction must write before it can delete. Tables that an earlier release wrote have no stripes until they have been compacted once.

## Tests

All are in `internal/storage/state/crowded_test.go`. `TestSomeDeletionsFreeSpaceOnANodeThatHasJustBecomeFull` fails without stripes.
`TestSomeDeletionsFreeSpaceBehindACompactionThatFindsNoRoom` has a sixth of that room, and is expected to fail. That the node calls the flush was shown only on real processes.
