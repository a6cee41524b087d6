# A recovery forgot a waiting node once the others had restarted

**Found by** the model that fixed [an earlier form of it](recover-drops-the-newest-copy.md), which left this case open. It was later reproduced on real processes.

## How it showed

The only newer copy was in the files of a node that waited for a new ID, so the runbook had its old ID among the lost ones. It went down, and the two survivors restarted.
`recover --confirm` then rebuilt from their older copies, where it should have refused. It did the same if the survivors were waiting too.

## Cause

Only a member that had been asked for an ID remembered who had asked, and only in memory.

## Fix

A waiting node now says in each hello which node it was. Every node of that cluster that it greets saves that in its `applicants` file, whether it is a member or waits itself.
A node at another address [leaves out the addresses](recover-forgets-a-waiting-node-after-a-move.md), so that a staging copy does not lead a recovery to the original cluster. An old copy of a node that is running holds no recovery up.

## What is left

A node that has never reached another since it began to wait is simply silent. The plan lists it so, and it is given up only if the operator names it as lost.

## Cost

One small synced write on each greeted node, once for each waiting one. A recovery now needs `--abandon-old-files` if an old copy of a lost node once asked for an ID, however long ago.

## Test

`TestARecoveryRemembersAWaitingNodeThroughRestarts` in `test/faults`. Both of its cases failed before the fix.
