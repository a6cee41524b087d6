# A retry across a restore applied twice

**Found by** a review of the journal and documents, by a model.

## How it showed

An add of 5 was backed up, restored, and repeated under its request ID through `KV.Do` five seconds later. The balance was 10.
Ledger posts were safe, since their IDs are keys.

## Cause

A backup has no request IDs, so the restored range took the ID for a new one.

## Fix

A range already has a mark, before which it answers `ID_TOO_OLD`. Restored ranges now start with it at the time of the restore, by the
clock of the node that makes the plan. No format of the backup changed, so released backups gain too.

An ID may be up to ten minutes ahead of the cluster's time. A mark that far ahead would refuse every honest ID for ten minutes after a
restore, so it was not used. An ID that was dated later than the restore, against the rule that it bears the cluster's time, is not covered.

If that node's clock is ahead, writes are refused once and sent again with a later ID until the mark is reached. That was not measured.

## Test

`TestARestoredClusterRefusesRequestIDsFromBeforeIt` in `internal/ops/backup`.
