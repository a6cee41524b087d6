# A split in the history that lost a conflict left its keys unserved

**Found by** an independent test of the core, by a model.

## How it showed

Three of five nodes split ranges. One of them went back to an old copy, and wrote more with the other two. When all five were up again, three or four of eight
ranges never had a lease, and neither had their right halves. A restart did not help, and `recover` found nothing to rebuild.

## Cause

On the two nodes that lost, the parent gave way, but its right half stayed and refused the winner's snapshot as older than itself. The half gave way only to a snapshot
of a later term than the parent's last. The winner needed those two nodes for its majority, so it could apply nothing in a later term, and both histories
often have the same one. That the parent had given way was also kept only in memory.

## Fix

The remnant that the parent leaves is the durable record, and the map in memory is gone. The halves give way if the snapshot has their keys although it is not
from before their split, by term and then index. A delayed snapshot of a single history is always from before, so it is still refused.

That test alone, with no record of the parent, was considered and is wrong: it shows that there are two histories, but not which has lost.

## Cost

A search of the remnants for each snapshot. It was not measured.

## Test

`TestASplitThatLostAConflictIsUndone`, with and without a restart. The script that showed it failed 2 of 2 before, and passed 3 of 3 after.
