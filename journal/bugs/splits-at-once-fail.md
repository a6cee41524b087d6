# Splits at once failed instead of waiting

**Found by** an independent test of operations, by a model.

## How it showed

At 6117f8f some of eight calls of `range split` at once failed, where the manual says that they wait.

## Cause

Another split had moved the key out of the range since it was looked up, and that refusal was passed on as final.

## Fix

It counts as busy, and the range is looked up again. That was already so when the report was checked, and none of 40 splits failed on real processes.

## Test

`TestASplitWaitsForOneThatOvertookIt` in `internal/ops/admin`.
