# A ledger over a wrapper of the client waited for transfers

**Found by** a model that compared the manual's pages with each other.

## How it showed

"A read never waits for a transfer" was false for a `Ledger` that was given a caller's own wrapper of the client.

## Cause

The ledger took the client's `Overtaking` view, which would have bypassed a wrapper, so it took none there.

## Fix

The ledger sets `Overtake` on each of its own requests, whatever it was given. `ScanOptions` has that field too now. A flag in the context was rejected, since it would also reach any request that the wrapper makes for itself.

## Test

`TestNoCallThroughAWrapperWaitsForATransfer`, which failed before the fix.
