# Two large reads that etcd answers are still refused

**Found by** an independent test of etcd's API, and a review of the journal and documents, each, by a model.

## How it showed

A `Txn` that sorts or filters a group of 5 MB down to one key is refused as returning over 4 MB. A `Range` that needs over 4 MB of one range gets
`Unavailable` for as long as some of those keys keep being rewritten. Neither answer is wrong, and neither call has an effect.

## Cause

The node that takes the call sorts and filters, so the holder must return every key first. And each page of a large read sees a different instant,
while no old values are kept.

## Fix

None was attempted, since both need a new field in `Scan`. One field may serve both. With a filter by revision and an order, the holder could
select before it measures. A large read could then end with one scan for the keys changed since its first page, with a count: if the unchanged keys in
hand and the changed ones add up to that count, together they are one instant. Deleted keys would still fail it.

## Test

`TestATxnSortsALargeGroupDownToOneKey` and `TestALargeRangeIsAnsweredWhileItsKeysAreRewritten` in `internal/gateway/etcdkv` are expected to fail.
