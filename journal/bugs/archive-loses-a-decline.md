# A declined payout applied after its archive was recovered

**Found by** an independent test of the ledger, by a model.

## How it showed

A payout was declined, and the decline was later archived. The archive's range was recovered from a copy that lacked it. The merchant passed its check, and a repeat of the payout applied.
The decline was from before the time after which `recover` had said that writes might be lost.

## Cause

The check compares IDs with entries, and a decline has no entry.

## Fix

The batch that records a refusal also adds 1 to `M}/refused`. The check and `Reconcile` look for at least that many records, and report damage otherwise.

Counting in the archiver's purges would have left posts alone, but a decline can be purged twice, or be put back in the group, so that count would not be exact.

## The count was not enough

It is a lower bound, so a record that was never counted can hide the loss of another: see [that bug](lost-decline-hides-another.md).

## Cost

A post with a floor has one more operation, which runs only if it is declined. `PostAll` sends six batches of 100 posts at a time, not five of 110: with five of 100, `TestAnImportIsQuickAndInOrder` fell to 4,766 entries a second, under its 5,000.
`Reconcile` reads a merchant's IDs once more if it has any declines. That was not timed.

## Test

`TestNoRefusedPostAppliesAfterTheArchiveHasLostItsRecord` in `ledger`, which failed before the fix. In the finder's case on real processes, the first post after the recovery now gets a `DamageError`.
