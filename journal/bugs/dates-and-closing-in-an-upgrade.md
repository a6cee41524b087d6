# Nodes of 0.2 answered wrongly for dates and closed accounts

**Found by** an independent test of upgrades, by a model.

## How it showed

With one node of five upgraded, a statement of January 2020 was empty there, and had today's entries at a node of 0.2. A post to a closed account got `outcome-unknown` at such a node, however often it was repeated.

## Cause

Release 0.2 drops the fields that it does not know, and takes a closed account's mark for an overflow. Upgraded nodes offered both features at once, where holds waited for the upgrade to be final.

## Fix

Both are refused until then. A node of 0.2 still ignores dates, but no caller can come to rely on them while there is one.
The service asks the node's version for dates. `Close` first sends a transaction that only reads, since a Go program has no other way to learn the version. Dates could not use that, because a read must not wait for transfers.

## Tests

`TestDatesAreRefusedWhileANodeOfRelease02CouldIgnoreThem` and `TestNoAccountIsClosedWhileNodesOfRelease02MayServeIt`.
