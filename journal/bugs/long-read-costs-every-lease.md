# One long read cost a node all its leases

**Found by** independent tests of the core, of etcd's API and of bad input, and a search of public bug reports, each, by a model.

## How it showed

One etcd `Range` with a limit of 10, over a merchant of 1 GB, was never answered. Each holder in turn gave up all its leases.

## Cause

The disk counted as stalled when reads had started and none had finished. A `Range` counts its whole span, which took longer than that limit on a node with no other reads.

## Fix

It was fixed with the rest of [admission](../admission.md), before this report was read. Each slice of a request's work counts as
progress. On five processes, that `Range` over 5,000,000 keys then took 2.5 s, and no lease moved.

## Test

`TestALongReadThatMakesProgressIsNotAStalledDisk` in `internal/store`.
