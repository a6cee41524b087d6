# A confirm went unseen, and a post applied twice

**Found by** two independent tests of recovery, by models.

## How it showed

One range was confirmed while its counters were ahead of the clock, after wrong clocks or two restores. Another range later lost writes to a confirmed, restored disk. The ledger did not check the account again, and a continuous backup took no new base.

## Cause

A ledger's check and a feed's cursor each keep one epoch for several ranges. `recover` passes every known epoch, but a confirm passed only those of its own keys.

## Fix

A confirm passes the highest epoch that its node knows for any key. It leaps past that only if it is ahead of the clock. Leaping always was rejected, since the ranges of one blackout would push each other minutes ahead.

Nodes exchange epochs every second. From reading only, the order can still be wrong if the first epoch is ahead of the clock and the second's leader has not yet heard of it.

## Test

`TestANewEpochPassesThoseOfOtherRanges` in `internal/store`.

`TestANewEpochPassesOneThatOnlyTheFollowersKnow` has since shown the wrong order, though not what follows from it. It is open as `confirm-with-a-lower-epoch`.
