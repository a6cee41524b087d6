# A `PostAll` across a recovery succeeded, with a hole in the middle

**Found by** an independent test of the clients, by a model.

**How it showed.** One call imported 100,000 posts, and a recovery lost 11,400 of them meanwhile. It returned after the recovery with no error and a receipt for each, and some receipts shared a number.

**Cause.** It kept the answers of earlier waves, and ordered its batches only within a wave.

**Fix.** It fails with `ErrUnavailable` if the key group has been rebuilt since it began, [as reads do](reads-across-a-recovery.md). That alone would let one wave go ahead of the lost posts, and a payout be declined for want of a lost deposit.
So later waves also post only on condition that the group's revision has not leapt, and a repeat of the call makes the entries in order.

A batch that is sent again as single posts, for an upgrade or an overflow, has no such condition. See [what came of that](import-with-no-revision.md).

**Cost.** Two reads for each call, and one condition in each batch. A wave is sent again if the range has taken 2^20 writes since the one before.

**Test.** `TestAnImportAcrossARecoveryLeavesNoHole` in `ledger`, which failed before the fix.
