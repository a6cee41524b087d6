# The halves of two histories blocked each other for good

**Found by** an independent test of rollbacks, by a model, first in a random run.

## How it showed

After an unseen rollback both histories split one range at the same key, under different range IDs, and one split its half again. When the witnesses returned, the three halves had
two replicas each and no lease, even after every node had restarted. `recover` found nothing to rebuild.

## Cause

Each half needed the other side's nodes to take its snapshot. One side refused by generation. The other took its own half for the parent of the snapshot's, and
[waited for that parent's election](a-lost-half-replaces-the-winner.md), which could never come. Halves with equal bounds and generations could each have replaced the other.

## Fix

A half begins after its ancestors do. So two halves with one first key and different IDs are of two histories, and share no election. One that has a leader goes on.
Otherwise the higher generation wins, and then the higher ID. The loser is kept in `conflicts/`.

The finder's script failed in three runs of three, and passes in two of two.

## Cost

One comparison for each replica that a snapshot overlaps. The keys to the left and to the right of such a split can come from different histories.

## Test

`TestOfTwoHalvesThatBeginAtOneKeyExactlyOneGivesWay` in `internal/store`.
