# A nested Txn took half a minute of CPU to refuse

**Found by** an independent test of bad input, by a model.

## How it showed

One nested `Txn` of 750 KB, half puts and half deletes, took 32 s of CPU before its refusal, even after its caller had left.

## Cause

etcd's check for a key that is written twice holds each put against each delete. It ran before our limit of 1,024 operations, and etcd's own
limit of 128 for each level allows tens of thousands in all.

## Fix

The operations are counted first. A transaction that both passes the limit and writes a key twice now gets our error, not etcd's. Both are
`InvalidArgument`.

## Test

`TestAHugeTxnIsRefusedBeforeItsWritesAreCompared` in `internal/gateway/etcdkv`.
