# A second history that had changed no member was deleted with no conflict file

**Found by** an independent test of [the reconciliation of histories that moved apart](histories-that-moved-apart.md), by a model.

## How it showed

One history rebuilt the absent nodes' replicas. A node was then rolled back, and took writes with those nodes for less than `--dead-after`. When all had returned, those writes were
neither served nor in a file, on all seven forked ranges, and `status --check` succeeded.

## Cause

The second history's descriptor was a true ancestor of the first's, so nothing proved a fork. Only the first's nodes knew that a disk had been old. Their removal notices deleted the second's replicas.

## Fix

A removal notice lists the disks that its sender knows to have gone back. The receiver remembers them, and keeps the keys of any removed replica whose descriptor names one.
It does not take on a full doubt, since the rules for snapshots rely on only one side having that. With the finder's script each value is now served or kept, and `status --check` fails.

## What is left

A replica that learns of its removal from the directory, or from a node that does not know of the old disk, is still deleted with no file, unless its node has had such a notice.
The history is kept if any one of its up-to-date replicas is. This is among the limits of `unseen-rollback`.

## Cost

A replica that was merely behind can leave a file too, if it still names the old disk.

## Test

`TestAHistoryThatChangedNoMemberIsKeptBeforeItIsRemoved` in `internal/store`.
