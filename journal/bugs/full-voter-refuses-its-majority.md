# A voter below its reserve refused the snapshot that its range needed

Found by an independent test of the core, by a model.

## How it showed

A node with little free space returned after its peers had dropped its log, and refused every snapshot. When a region was then lost, no user range had a lease for the 42 s that were watched.

## Cause

A new leader calls every snapshot urgent, since none of its followers has answered yet. So a full node believed that word only of a range with under five replicas.

## Fix

It now also believes a range whose offers have stayed urgent for 1 s. The sender works that out afresh for each, so an election no longer explains it.

Letting the receiver count the voters that it hears would be quicker, but it cannot tell whether they need snapshots too.

## Test

`TestAFullDiskTakesASnapshotThatStaysUrgent` in `internal/store`.
