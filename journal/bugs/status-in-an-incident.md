# `status` showed no range at risk with most nodes gone, and a dead node's lag was nonsense

**Found by** earlier testing of the release on real processes.

## How it showed

At 6117f8f, with three nodes of five gone, `status` counted no range as at risk. `lease explain` and the console gave a dead node
a lag as long as the whole log.

## Cause

Only holders judged ranges, and these had none. A new leader knows nothing of a follower that it has never heard.

## Fix

A range with no holder is judged by how many of its replicas answered: see [the cluster's reports](../cluster-reports.md). A follower
that the leader does not hear has no lag. Neither has a cost. The console's chart still starts empty, since nodes keep no history for it.

## Test

`TestStatusCountsRangesAtRiskWithMostNodesGone` in `test/faults`, and `TestOnlyAFollowerThatTheLeaderHearsHasALag` in `explain`.
