# A quick trial balance failed as compacted

**Found by** [an outside check](../outside-check.md), by a model.

## How it showed

Trial balances that spanned a `node confirm` failed with `ErrCompacted`, which says that they took too long. A later attempt to bring that about again failed.

## Cause

This is from reading. The cut's cursor knows of the new recovery epoch, so the feed is not `ErrRewritten`, but its time is from before the replicas' histories begin.

## Fix

The cut is the call's own, so it now takes a new one and starts again, once. One that is really too slow takes twice as long to fail.

That left the cause in the feed. A new feed chooses its first mark's time, and then waits for the ranges to close it. If they went on in a new epoch meanwhile, the mark had the old time and the new epoch, so any consumer could resume across the override and not be told.
The feed now chooses its time again when it learns of a later epoch. Neither fix has been seen to work on real processes.

## Tests

`TestATrialBalanceTakesANewCutIfNoNodeCanFollowItsFirst`, with a scripted feed.
`TestAFirstMarkIsNotFromBeforeItsEpoch` shows such a mark, and failed before the second fix.
