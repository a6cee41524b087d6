# After a recovery, Reconcile called a sound merchant damaged

**Found by** an independent test of [the fix for a merchant and its archive](recovery-parts-a-ledger-from-its-archive.md), by a model.

## How it showed

The key group went back from 4,500 posts to 3,000, and ten new posts followed. `Reconcile` then reported that 3,020 IDs had a receipt for one of the 3,010 entries.

## Cause

The archive still had the lost receipts, and the new entries took ten of their numbers. Neither a new post nor `Reconcile` started the check that deletes them.

## Fix

When the IDs do not match the entries, `Reconcile` asks whether there has been a recovery. If so it waits for the check, deletes the lost receipts and compares again. If they still differ, as they can after
[late copies](late-copies-of-a-lost-history.md), it is enough that each entry's ID leads to that entry. Checking first in every call was rejected: it would read each merchant of a rebuilt range twice, and write to it.

## Cost

A `Reconcile` whose IDs match does no more for this. One that meets lost receipts reads the merchant again, which was not timed for a large one. After a recovery, a spare receipt that no post would believe is not reported.

## Test

`TestReconcileAfterARecoveryDoesNotCountLostReceipts` in `ledger` failed before the fix.
