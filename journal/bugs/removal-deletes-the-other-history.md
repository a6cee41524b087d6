# A history was deleted because the other one had removed its replicas

**Found by** an independent test of the operator's tools, by a model.

## How it showed

After an unseen rollback among nine nodes, the two witnesses stayed away until their replicas had been rebuilt elsewhere, or they had been decommissioned. On their return they
deleted the only copies of an acknowledged raise. There was no conflict file, and `status --check` passed.

## Cause

Conflicts were looked for only in appends and snapshots, and a replica that has been removed gets neither. It took the other history's descriptor as proof, and cleared its keys.

## Fix

A replica that knows of the old disk gives way before it heeds such a proof, and so saves its keys. The next proof deletes them. It does the same before a snapshot for a
later replica of its range replaces it.

## Cost

Such a replica leaves a conflict file even if its range had only one history.

## Test

`TestAHistoryIsKeptBeforeTheOtherOnesRemovalDeletesIt` in `internal/store`. The finder's script passed once with each of its two triggers after the fix.
