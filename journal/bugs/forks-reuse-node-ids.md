# Two histories of the list of nodes gave out one node ID

## How it showed

Nodes 1 to 3 admitted node 6 while 4 and 5 were down. Node 3 was then rolled back, and served with 4 and 5 after a wrong `node confirm`, or under `--trust-disk`. The next node to join was a second node 6. Both cases were reproduced on real processes.

When the first node 6 returned, it was refused as an old copy of the second, and told to start on an empty directory. Any write that only it had would never have been reported.

A second harm is known only from reading. Both directories are in their first incarnation, so either counts as a proved voter in a range that names node 6.

## Cause

IDs [follow the clock](recoveries-reuse-node-ids.md) only once `recover` has rebuilt the list. `node confirm`, and a `recover` that picks a history which is serving, start an epoch without rebuilding anything. Nothing compared a node's directory with the one on the list.

The first guess was that a rebuilt list could reuse an ID from before the recovery. The earlier fix had closed that.

## Fix

1. IDs follow the clock whenever the liveness range is in a recovery epoch. So no ID from after any override can equal one from before the first.
2. An ID belongs to the directory that the stored list names. Any other stops, sets its files aside and joins as a new node, without succeeding the owner. A cached list only prompts the check, since gossip can bring the winner a record of the history that lost.

| Other option | Why not |
|---|---|
| Always give out IDs by the clock, or at random | Only that would cover a fork which nobody has noticed. Every cluster would pay with long IDs, for a case that needs a trusted disk to go back |
| A block of IDs for each epoch | An ID has 32 bits. Blocks of 16 for each second would last 8 years |
| A random leap after an override | The chance of a collision would rise from zero for two recoveries that are minutes apart |

## What remains

A duplicate can still arise in a fork that no override started, or when two overridden histories admit nodes at the same reading of their clocks. The second rule ends it once the losing directory can read the stored list, or a peer proves it old. Until then only the peers' high-water marks keep the two apart.

After a `node confirm` that resumes the liveness range, even a right one, new nodes have IDs of 8 digits.

## Tests

`duplicate_ids_test.go` in `test/faults`, and `duplicates_test.go` in `internal/cluster/membership`.
