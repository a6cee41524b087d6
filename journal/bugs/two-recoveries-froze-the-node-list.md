# Two runs of `recover` at once froze the list of nodes

**Found by** an independent test of the core, by a model.

**How it showed.** In 4 tries of 10, two commands that began together rebuilt the ranges and then timed out in their last step, as did every repeat. No node could join again.

**Cause.** Each run writes the nodes' records into the source, under versions that follow the time of its plan. If the earlier plan wrote last, the other's records stayed above
the list's version. Nodes take their version from the highest record, so the condition of every later change failed.

**Fix.** A run first deletes the records at and above its own versions, in the same write. Lower ones stay, since the copy may know a node that no cache does.

**Cost.** One range deletion in a recovery.

**Test.** `TestARunThatSeedsLastLeavesNoRecordOfALaterPlan` in `internal/ops/recovery`.
