# A recovery uses an older copy if no survivor has heard of the node with the newest

**Found by** the model that fixed [an earlier form of it](recover-misses-newer-nodes.md), which left this case open. It was fixed here for nodes that are running. Since 0.3, those that are down are [fenced when they return, and their writes are kept](../recovery-epochs.md).

## How it showed

Nodes 6 and 7 took the place of 4 and 5, which were down. A balance was raised from 100 to 1000, and nodes 1 to 3 were lost. All the other four were started, and `recover` was given 4 and 5. It rebuilt from those, and the balance read 100.

## Cause

Nodes 4 and 5 knew nothing of 6 and 7. Those sent their address only to their `--join`, which named lost nodes, and to the peers of their own replicas.

## Fix

Of any two nodes, the later one has the earlier in its list. So while the list is out of reach, a node now also calls eight of the nodes on it in each round, and the census follows callers as before.
A node that has just started, and cannot read the list, waits up to 6 s for such calls before it lists its copies.

Whenever the liveness range is to be rebuilt, the plan says which node is the latest that it knows of, and that later ones may have newer copies.

## On the way

The test first passed without the fix. It had killed 6 and 7, and after a crash they did call 4 and 5, probably because they replayed the change that had removed those. It now stops them cleanly.

The wait for callers first came out of the command's `--timeout`. On a busy machine a node took 4.6 s to load and then listened for 6, and the command gave up at 10. A process that has taken the call now gets a second timeout.

## What is left

If 6 and 7 are down, no fix is possible. Everything that `recover` can reach is then the same, byte for byte, as if they had never existed. To refuse would be to refuse every recovery of the liveness range.
Admitting no node until every other has heard of it would prevent this, and would also prevent replacing a dead node.

The plan does not claim that nothing is lost: it names the time after which writes may be. A running node can also be missed, if it can still read the list, if the survivors' addresses have
changed, or if they are so few among so many dead nodes that its rounds have yet to reach one.

## Cost

Up to eight more calls every 2 s from each node while the liveness range is down. `recover` waits up to 6 s for a node that has just started.

## Tests

`TestARecoveryFindsRunningNodesThatNoSurvivorHasHeardOf` in `test/faults`, which fails without the fix. `TestARecoveryWithoutNodesThatNoSurvivorHasHeardOf` is marked `unknown-newest-copy`.
