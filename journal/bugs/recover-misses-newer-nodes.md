# A recovery overlooked running nodes that had the newest copy

**Found by** an independent test of operations, by a model.

## How it showed

Nodes 4 and 5 went down, and 6 and 7 took their replicas. A balance was raised from 100 to 1000, and nodes 1 to 3 were lost. Nodes 4 and 5 were started again, and
`recover` was given node 4's address. Its plan never mentioned 6 or 7, which were running, and afterwards every node read 100.

## Cause

The census found nodes only in the cached lists of those that it had reached. With the liveness range down, 4 and 5 could not learn of the newer two. Those called
them every two seconds, but a call passes the list only back to the caller.

## Fix

A node's listing also has the addresses of members that have called it in the last six seconds, and that its list lacks. The census asks those too, and takes in their lists.
Following `--join` as well was considered. It can name a balancer, or a node under a second name, and a node that waits for an ID would then be counted twice.

## What is left

A newer node that has not called any node in the census cannot be found: its `--join` may name only lost nodes, or the old ones may have started a moment ago.
So the runbook now says to name every running node. [A later fix](unknown-newest-copy.md) has such a node call the others.

## Cost

One more call for each such address. It was not measured.

## Test

`TestACensusFindsANodeThatIsKnownOnlyAsACaller` in `internal/ops/recovery`. Both of the finder's cases read 1000 on real processes, in one run each.
