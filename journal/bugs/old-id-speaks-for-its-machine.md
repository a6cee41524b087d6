# Commands took a replaced ID for its machine

**Found by** an independent test of operations, by a model.

## How it showed

A node lost its log during its decommission, and rejoined by itself under a new ID. The command then said that its directory could be
deleted, while that had 7 voters, and 31 soon after.

With two other nodes down, `node safe-to-stop` called such an old ID safe. After the stop no range had a lease.

## Cause

The new ID had no mark, and as the heir it was given the old one's replicas. Both commands answered truly for an ID that no range named.

## Fix

A directory keeps its drain or decommission under its new ID. Nothing passes by address, since an empty disk is a new node, and nothing
passes from a node that a recovery gave up.

`node decommission` fails if a successor that is to keep replicas appears while it waits. Decommissioning an ID that was replaced before
is still allowed, since copies and set-aside files wait for it, but the command now says which node must stay.

`node safe-to-stop` reads the list of nodes afresh if the node is silent, and exits 3 for a replaced ID, naming its latest successor.

A drained node that rejoins is given no replicas until it is undrained, so its ranges may be one short until then. That was not measured.

## Test

`TestMarksPassToTheSameDirectoryUnderANewID` in `internal/cluster/membership`, `TestAnOldIDIsNotSafeToStop` in `internal/ops/admin`, and
`TestCommandsReportWhatCameOfThem` in `internal/cli`.
