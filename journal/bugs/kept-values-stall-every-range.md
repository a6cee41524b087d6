# Small requests that kept large values stalled every range

**Found by** an independent test of bad input, by a model.

## How it showed

400 batches of 60 `keep_value` puts on values of 1 MiB, 375 KB in all, left no range with a lease for minutes, restarts included.

## Cause

Only a request's own bytes were counted, and not those that it made every replica write.

## Fix

It was fixed with the rest of [admission](../admission.md), before this report was read. A batch whose effects would not fit
one log entry is refused, and a write counts for what it logs. On five processes, the same requests then held another range's writes up for 1 s,
and no system range lost its lease. A batch can keep only about 8 MiB of values.

## Test

`TestBatchThatWouldNotFitInTheLogIsRefused` in `internal/storage/state`.
