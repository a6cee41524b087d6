# A recovered cluster gave out a node ID twice

**Found by** the model that fixed [reused revisions](recoveries-reuse-revisions.md), which left this case open. It was later reproduced on real processes, where one recovery is enough.

## How it showed

Nodes 6 and 7 joined while 4 and 5 were down. The cluster was then recovered from 4 and 5 alone, and the next node to join was a second node 6.

## Cause

A new ID was the highest in the list plus one, and a recovered list can lack the latest nodes.

## Fix

Once the list of nodes has been rebuilt, a new ID is no lower than the seconds since the start of 2026. So are the IDs that `recover` itself gives out. The list's version, which leaps in a recovery, says whether that is so, and nothing new is stored.

A fixed leap would not do, since two recoveries from one disk would leap alike. Unix seconds would, with two more digits to type.

## Cost

Nodes that join after a recovery of the liveness range have IDs of 8 digits. It rests on the nodes' clocks, and on a lost history's having admitted fewer nodes than it lasted seconds.

## Tests

`TestARecoveryWithoutNodesThatNoSurvivorHasHeardOf` in `test/faults`, which failed before the fix, and `recovery_test.go` in `internal/cluster/membership`.
