# Dropping `--trust-disk` erased a fork

**Found by** a review of the design, by a model, and then shown on real processes.

## How it showed

A disk was restored under the flag, and went on with two nodes that had missed a write. The operator restarted all nodes without the flag. The two that had the write returned, and snapshots overwrote both copies, with no file and no alarm.

## Cause

Every guard asked how the nodes ran now, and not how they had run when the copy was written. The next acquisition also erased the range's lineage.

## Fix

`log/trust` records that a fork is possible, and is the only thing that the guards read. A lineage is never erased. [The design](../one-way-to-discard-a-copy.md) has the options and the costs.

## Tests

`TestDroppingTheFlagErasesNoFork` and `TestAForkIsRuledOutOnceAllVotersRunTogetherWithNoTrustedDisk` in `internal/store`.
