# A check deleted IDs that a later recovery needed

**Found by** a test of [the fix for lost entries that add up](lost-entries-that-add-up.md), by a model. It went on failing with that fix. An independent test of the clients, by a model, found it on real processes too.

## How it showed

A recovery took archived posts from a key group, and the merchant was checked. A second recovery brought them back, from a disk that had missed the first. A repeat of one made a second entry.

## Cause

The check deleted the lost posts' records from the archive. A post takes a missing record at its word unless the archive's own range has been rebuilt, and here only the group's had.

## Fix

The check overwrites such a record with `lost DIGEST`. A repeat that finds any record asks whether the group has been rebuilt, so it now starts a check, which reports the damage.

Leaving the record as it was would do that too, but `Reconcile` would then read every entry's record singly for ever.

## Cost

The key of a lost post that is never repeated stays for good. A repeat of one takes two or three more reads.

## Test

`TestACheckLeavesTheIDsOfAHistoryThatMayReturn` in `ledger`, which failed before the fix. On real processes the repeat now gets a `DamageError`.
