# A half of the losing history replaced the parent that had won

**Found by** an independent test of the operator's tools, by a model.

## How it showed

After an unseen rollback, nodes 3, 4 and 5 split each range and wrote to it. Node 4 was killed, 1 and 2 returned, and 4 returned 5 s later.
In some runs a range had no lease for good. In others an acknowledged write to a left half was neither served nor in a conflict file.

## Causes

They were traced with a build that logged each snapshot and each replica that gave way, and with a random test of five stores on a simulated clock.

1. The late node's right half campaigned, and sent its snapshot to the winner's nodes. They held it back only if their parent had a lower generation, and refused it
   only if that had a higher one. Replacing the old disk raises the winner's generation, and at the moment when the two were equal the half replaced the parent
   on a majority. The left keys then had no range. Both dead ranges that were traced on real processes were this.
2. Each split raises the terms, so to a later half the winner's parent looked merely behind, unless it led. It gave way to the half after the loser's parent had given way to it.
3. A follower that does not know its last write to be committed lets a later term overwrite it. The loser's nodes have no doubt, and saw the conflict only when they applied
   the winner's next acquisition. By then the write had left the log.
4. Once the winner had removed the old disk, nothing marked its snapshot, which replaced a late node's halves with no file. This was found by reading.

## Fix

- A half is held back by a parent of its own generation, and by any parent if either side knows of the old disk. The parent's election alone settles which history wins.
- A follower gives way before it takes an append with an acquisition that follows a rival of its own lease.
- A replica gives way before a snapshot with keys beyond its bounds replaces it, since ranges never merge.

Holding a half back only while the doubted parent had a leader was tried first. It left 5 of 2,300 random cases dead, all after a restart of every node.

## Evidence

| Build | Random cases | Left with no lease | Lost a write |
|---|---|---|---|
| With `fork.go` from before e529c59 and 177600d | 300 | 15 | 5 |
| Before this fix | 300 | 11 | 5 |
| After it | 2,300 | 0 | 0 |

So the fear that those two commits had left more ranges unserved was not borne out. The random test is not in the repository.
The finder's script left a dead range in 2 of 4 runs before the fix. It passed 5 of 5 with the first attempt, and 3 of 3 with the final fix.

## What is left

The winner's last term may have no acquisition in its log, if its leader crashed just after the election. That term's first entry still overwrites a write whose commit
the loser's nodes do not know of, since nothing in it shows the conflict. A fix needs those nodes to learn of the old disk too, which was not tried.
The finder's one run in which only a scrub noticed a conflict was not reproduced, and its logs do not show the cause.

## Cost

Until a range has removed the old disk, a node that has missed its split gets the right half only after the left has caught it up. A follower that catches up decodes
the commands of an append as far as the first acquisition. Neither was measured.

## Tests

`TestAHalfThatLostDoesNotReplaceTheParentThatWon`, `TestTheParentsOfTwoHistoriesDoNotBothGiveWay`, `TestALosersLastWriteIsKeptBeforeALaterLeaseOverwritesIt` and
`TestHalvesAreKeptBeforeAParentThatNeverSplitReplacesThem` each fail without the fix. `TestALosersLastWriteIsKeptBeforeATermWithNoLeaseOverwritesIt` is marked, and shows what is left.
