# A recovery brought back a placement policy that had been removed

**Found by** an independent test of operations, by a model.

## How it showed

Two replicas of the placement range missed the removal of one policy and the setting of another. The range was recovered from them, and then had both policies.

## Cause

The latest cached rules were written over the older copy, and nothing was deleted.

## Fix

The copy's policies are deleted in the same write. If no node has any rules cached, they are left as they are.

## Test

`TestARebuiltPlacementRangeHasOnlyTheLatestPolicies` in `internal/ops/recovery`. The finder's case passes on real processes.
