# A recovery's plan could say "no write" was lost, wrongly

**Found by** an independent test of the operator's tools, by a model, from reading. It was not reproduced on real processes.

## How it would show

A range is between two sets of voters when a majority of one set is lost. The plan says that no write may be lost, so the operator does not compare the
range with other records. But acknowledged writes may be missing.

## Cause

The plan asked whether the lost voters could have committed anything alone, and judged that by the survivors' configuration. A joint configuration
needs a majority of both sets, which the lost ones lacked. But they may have left it a moment earlier, while the survivors had only logged that step. A
configuration takes effect when it is applied, so the old set alone can also commit the entries that closely follow the step into it.

## Fix

In a joint configuration the plan says "no write" only if the survivors are a majority of both sets. It may now warn of a loss where there is none.

## Test

Two cases of `TestWhichRangesAreRebuiltAndFromWhat` in `internal/ops/recovery`. One is new. The other had expected "no write" where the lost
voters were a majority of the old set, which was this bug.
