# Lost keys read as absent until an upgrade was final

**Found by** an independent test of recovery, by a model. The manual had stated it.

## How it showed

All five replicas of a range were lost at version 2. After `recover --create-empty`, an account that had 150 read 0, and an old post applied again.

## Cause

Release 0.2 cannot store a mark of lost keys, so the command rebuilt the range with none and printed a warning.

## Fix

The plan postpones each range that would lose keys, and the command fails with the next step. Refusing the whole recovery would not do, because finalizing needs the system ranges and needs the lost nodes to be given up. It needs no user range, so the operator can then finalize and repeat the command.

A node also refuses to rebuild such a range, for the sake of earlier releases' commands. The cost is that the range's sound keys stay unavailable until the upgrade is final.

## Test

`TestNoRangeLosesKeysUntilTheyCanBeMarked` in `internal/ops/recovery`.
