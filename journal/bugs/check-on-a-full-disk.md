# After a restore, an archive cannot be read while the disks are full

**Found by** a model, as a lead from reading, and then shown on real processes.

## How it shows

A merchant with an archive was restored, and the disks fell below their reserve before its first call. A `List` or `Lookup` that reached the archive failed with `DISK_FULL`. A shorter `List`, and `Reconcile`, worked.

## Cause

The archive is read only as of a check, and a check writes to the key group.

## An attempt that failed

On `DISK_FULL`, a read ran the check without its writes, and the client remembered that it had passed. The marked test then passed, and a `List` gave an entry of a lost history.

The check's first write is what [stops an earlier archiver's deletes](delete-during-a-check.md). Without it, such a delete applied in a moment when the disks had room, and took the only sound copy of an entry.
The remembered check then vouched for the lost entry with that number. That swaps an error for a wrong answer, so it was undone. `TestAListBetweenFullDisksGivesNoEntryOfALostHistory` keeps the case.

## Fix

A read that cannot write compares the entries with the group's fingerprint, and remembers that only for the entries which had already left the group. If more have left, it compares again, so a late delete is noticed.

Nothing vouches for the records of IDs in that way. So a lookup looks among the entries themselves, and then in the group's own lists of declines. That costs a read of the account's history for each such lookup, within the caller's deadline, until some call can write.

## Test

`TestAnArchiveCanBeReadOnFullDisksAfterARestore` in `ledger`, which failed before the fix.

## A regression, found by an independent test of the ledger, by a model

When a recovery took the group back but not its archive, a lookup that could not write missed a decline which a repeat then got. It believed only the group's lists.
Answering "declined" could be wrong too, since a post on its way may reach the group first. So for such an ID the lookup fails with the write's error, as it did before the fix.
The test above had expected the wrong answer. It now expects the error, and the decline once writes work, and it failed before this change.
