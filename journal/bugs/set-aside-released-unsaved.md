# Files that were set aside were released with the only copy of a write

**Found by** three independent tests of recovery, by models.

## How it showed

A disk that `recover` had given up returned, and set its files aside. Its acknowledged writes were then lost in three ways.

- `node decommission` said at once that no range needed the files. When they were deleted, none of 600 posts had been saved.
- After a fork under `--trust-disk`, nothing was saved, and the node deleted the files by itself when its disk was nearly full.
- After a recovery at version 2, nothing was saved, however long one waited.

## Cause

The files were examined in the background, and no report said whether that had finished. The examination ran only when an epoch was known, and compared positions, which mean nothing between two histories. The node's own clean-up used a second, stricter test.

## Fix

One examination serves both. It saves a copy if a recovery may have gone on without its writes, which any recovery may if the files' own `log/trust` says that a fork was possible. A copy stays open until it has been saved or its ranges have removed the old node.
The node reports that from before its first answer, and `status --check` and `node decommission` wait for it. Earlier releases' commands wait too, because the answer also says that it is incomplete.

Files that cannot be opened hold those commands up only if a recovery gave their node up. Damage is a usual reason for setting files aside, and must need no operator.

## Tests

`TestACopyThatWasSetAsideIsSavedUnlessItsRangeMustHaveItsWrites` in `internal/node`, and two cases on unexamined files in `internal/ops/admin/nodes_test.go`.
