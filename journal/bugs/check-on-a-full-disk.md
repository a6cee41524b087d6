# After a restore, an archive cannot be read while the disks are full

**Found by** a model, as a lead from reading, and then shown on real processes. It is open, and gives no wrong answer.

## How it shows

A merchant with an archive was restored, and the disks fell below their reserve before its first call. A `List` or `Lookup` that reached the archive failed with `DISK_FULL`. A shorter `List`, and `Reconcile`, worked.

## Cause

The archive is read only as of a check, and a check writes to the key group.

## What was considered

No change was tried. A client could keep a check that it cannot store. But the check's first write is what [stops an earlier archiver's deletes](delete-during-a-check.md), so that would be a second, weaker kind of check, which no post may rely on.

## Test

`TestAnArchiveCanBeReadOnFullDisksAfterARestore` in `ledger`, marked `check-on-a-full-disk`.
