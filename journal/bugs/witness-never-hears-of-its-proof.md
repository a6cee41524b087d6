# The node that proved a disk old did not learn that it had

**Found by** an independent test of the core, by a model.

## How it showed

Three nodes acknowledged a put in each of eight ranges, and were killed. One came back on an older copy, and wrote with the two that had been down. Then the other two
returned, 4 s apart. In 6 runs of 18 all eight puts were in neither the cluster nor a conflict file, and `status --check` could pass.

## Cause

The returning nodes do not know that their last entries were committed, so they keep them only if they are told that the old disk has voted. That word was in the
refusal of the first call to reach the old node. The same call proved that node old and began to close it. If its refusal was lost, or it was a kind of call whose
refusals nobody reads, later calls met only "the node is not serving yet".

## Fix

The port remembers the node that was proved old on it, and tells every misled caller for as long as the process runs, under a new ID too. A caller acts on the first such word only.
Otherwise each redial would have cast doubt on entries of the winning history, and an ordinary election would then have left a false conflict.

Carrying the word in the list of nodes was rejected on paper: a returning node's entries are overwritten before it has read that list.

[A later fix](word-of-a-rollback-is-lost.md) tells a peer that returns after the old node's process has ended.

## Cost

The closed store's memory was kept until the process ended. Since the later fix, only its history is.

## Test

`TestAMisledPeerIsToldAfterTheOldNodeHasGone`. The script that showed it passed 18 of 18 after the fix.
