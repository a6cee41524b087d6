# The halves of one history replaced the other, with no conflict

**Found by** an independent test of the fixes to two histories, by a model.

## How it showed

After an unseen rollback, the first history had split each range three times, and the second had one put. In 7 runs of 9 some keys ended with no replica on any
node. In both runs that looked, the second history's put was neither served nor kept.

## Cause

The parent gave way on the nodes that had split, while its halves there went on and sent snapshots to the other nodes. Those hold one back only if their parent is
past the split that made it. Each split raises the terms of its halves, so against a later split the parent passed for one that is behind, and was replaced.

## Fix

A parent that leads, and hears a majority, holds back its descendants' snapshots too. If it really is behind, its followers depose it within a round trip.

That made the real case pass, and left the unit test stuck with both copies intact: the winner's snapshot was from just before the split, in the same term, so the
halves took it for a delayed one. They now also give way to a snapshot whose lease is a rival of the parent's.

## A parent that does not lead

That could still be replaced, and a test on a simulated clock lost the second history's put that way. Holding back there too would undo the fix for a node that has missed a split.
Instead a snapshot says whether its sender knows that one of the range's voters ran on an old disk. If it does, or the parent does, the parent gives way first, and so is kept.
The same covers a replica that its own range's snapshot replaces. Until the range has removed the old disk, a replica that was only behind can then leave a needless conflict file.
Both parents could then give way, so such a parent [now holds the halves back](a-lost-half-replaces-the-winner.md) instead.

## Cost

A leader that has been cut off across a split takes its halves' snapshots one round trip later. It was not measured.

## Test

`TestBothHistoriesAreKeptWhenOneHasSplitAgainAndAgain`. The finder's script passes on real processes.
`TestAParentThatDoesNotLeadIsKeptBeforeAnotherHistorysHalvesReplaceIt` has the other case, which has not been shown on real processes.
