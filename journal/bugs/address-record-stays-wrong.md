# A node's address stayed wrong after it moved back

**Found by** an independent test of operations, by a model.

## How it showed

At 6117f8f a node crashed just after a change of address, and went back to the old one. Its record kept the new address for good.

## Cause

The node compared its address with its cached record, which was from before the change, and found nothing to correct.

## Fix

It compares them every 250 ms for as long as it runs, in memory. That was already so when the report was checked, and four tries of four passed on real processes.

## Test

`TestARecordFollowsANodeBackToItsOldAddress` in `internal/node`.
