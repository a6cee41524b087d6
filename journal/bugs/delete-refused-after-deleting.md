# A delete got "did not happen" after it had deleted everything

**Found by** an independent test of etcd's API, by a model.

## How it showed

A consumer deleted a queue of 55 MB with `prev_kv`, while producers added 25 MB. Every key went, no value came back, and the code was
`ResourceExhausted`, which means that nothing happened.

## Cause

The size of the answer was checked once, by a read before the first step. The steps then deleted whatever they found, and gRPC refused
to send an answer of over 64 MiB.

## Fix

The steps share one budget, and a step starts only if the most that it can return still fits. When the budget is spent, the call succeeds
if all that is left lies past the last key that the first read saw, since those keys were written after the call began. Otherwise it says
`DataLoss`, the code for a write that may have happened.

The first attempt let all ranges draw on the budget together. Its test showed that appended keys then took the room of older ones, so the
range with the last key seen now waits for those before it, and those after it wait too.

A delete with `prev_kv` now works on at most 16 ranges at once, not 128. The time that this adds was not measured.

That fix left a hole, which its own test recorded. Producers that wrote 25 MB into the *middle* of the queue used up the budget, so 61 keys went
and none came back. Now the budget sets aside room for every key that the first read saw. Once the rest is spent, those keys are deleted one by
one, and the newer ones are left, as if they had been written after the call.

Two ways remain to lose the values, both answered with `DataLoss`. A deadline can pass midway. No server can hand values to a caller that has gone, and
etcd has the same window between its commit and its answer. And the keys that were seen can be overwritten with values too large for any one answer.

## Test

`TestDeleteRemovesNoMoreThanItCanReturn` in `internal/gateway/etcdkv`.
