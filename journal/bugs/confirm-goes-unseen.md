# A confirm went unseen, and a post applied twice

**Found by** two independent tests of recovery, by models.

## How it showed

One range was confirmed while its counters were ahead of the clock, after wrong clocks or two restores. Another range later lost writes to a confirmed, restored disk. The ledger did not check the account again, and a continuous backup took no new base.

## Cause

A ledger's check and a feed's cursor each keep one epoch for several ranges. `recover` passes every known epoch, but a confirm passed only those of its own keys.

## Fix

A confirm passes the highest epoch that its node knows for any key. It leaps past that only if it is ahead of the clock. Leaping always was rejected, since the ranges of one blackout would push each other minutes ahead.

The order was still wrong if the first epoch was ahead of the clock, and the second's leader had not heard of it. So a voter now sends its highest epoch ahead of each answer to a candidate, from version 4 on.
It sends only the number, since the span would fence a replica that was about to receive that epoch's entry. The choice between two histories had the same gap, and `recover` now gives its holder the highest epoch of any node.

## What remains

If no voter that elects the leader has heard of the first epoch, nothing that they can see depends on it, so no number that they choose is sure to pass it. Waiting for the silent nodes is what a confirm exists to avoid.
That is `confirm-with-a-lower-epoch`. It loses nothing unless the confirmed disk was restored after all.

Nor can the range put it right later, by starting another epoch when it hears of the higher one. It cannot tell whether that came before its own or after. If it came from a later `recover` that overlooked this range, the overlooked history would outrank the one that the operator chose.

So the fix is not in the store. We tried it in the ledger, by letting a check cover only an equal epoch. That stopped the repeat in `TestOnlyAnEpochAboveThatOfTheLastCheckIsNoticed`.
But an account's group and archive are in different ranges, with different epochs, and one number cannot equal both. `TestRepeatsAfterAnyRecoveryMakeEachPaymentOnce`, which takes 3 s, had not ended after 12. A call also failed after an ordinary change of lease.

A check would have to keep the set of epochs that it saw, and a feed's cursor too. That is not a small change, for three reasons.

- A page of a scan reports only the highest epoch of its ranges, which hides a lower one.
- The conditions that stop earlier posts and purges compare checkpoints as numbers, and so do the stamps of archived copies. Programs of 0.3 use both.
- A cursor has a fixed size, and names no keys so that feeds can be divided anew. With a set, a cursor that is given more keys would meet old epochs that it lacks, and report a loss.

## Tests

`TestANewEpochPassesThoseOfOtherRanges`, `TestANewEpochPassesOneThatOnlyAVoterKnows` and `TestAChoicePassesTheEpochThatItIsToldOf` in `internal/store`. The second at first passed without the fix, because the node that knew the epoch won the election. It now tries both.
