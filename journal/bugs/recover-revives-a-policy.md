# A recovery brought back a placement policy that had been removed

**Found by** an independent test of operations, by a model.

## How it showed

Two replicas of the placement range missed the removal of one policy and the setting of another. The range was recovered from them, and then had both policies.

## Cause

The latest cached rules were written over the older copy, and nothing was deleted.

## Fix

If the cached rules have a later version than the copy's, its policies are replaced in one write. Otherwise they are left as they are.

The first fix replaced them whenever any rules were cached. A second test by a model showed that this deleted the policies of the last second, which the copy had and no cache yet did (4 of 4).

## Test

`TestARebuiltPlacementRangeHasOnlyTheLatestPolicies` in `internal/ops/recovery`. The finder's case passes on real processes.
