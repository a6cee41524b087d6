# Two large reads that etcd answers were refused

**Found by** an independent test of etcd's API, and a review of the journal and documents, each by a model.

## How it showed

A `Txn` that sorted or filtered a group of 5 MB down to one key was refused as returning over 4 MB. A `Range` that needed over 4 MB of one range got
`Unavailable` for as long as some of those keys kept being rewritten. Neither answer was wrong, and neither call had an effect.

## Cause

The node that took the call sorted and filtered, so the holder had to return every key first. And each page of a large read sees a different instant,
while no old values are kept.

## Fix

`Scan` has a new field, `selection`, with etcd's filters and orders. The holder applies it before it measures the result, with the same sort as
before, so ties still fall as etcd's do. A `Txn` uses it whenever it filters, or sorts by other than key.

Such a scan is never cut into pages, and alone in its batch it may return 60 MiB, which is all that a `Range` may. A `Range` still begins in pages. If
they turn out not to be one instant, it drops them and reads that range with one such scan.

Two other designs were not built. A last scan for the keys changed since the first page never ends if those are over 4 MB, and does not see deletions.
A view pinned across pages would tie the read to one holder, and need a rule for callers that vanish.

The cache of counts rebuilds a scan field by field, and would have dropped the selection. It now leaves such scans alone.

## Cost

One long answer holds up the others between the same two nodes, and the holder builds it whole in memory. Neither was measured. With five nodes on
two cores, a busy `Range` of 10 MiB took 80 to 590 ms, depending on the node that was asked, and one of 50 MiB took 0.3 to 2.0 s.

## Test

`TestATxnSortsALargeGroupDownToOneKey`, `TestATxnChoosesTheKeysThatARangeDoes` and `TestALargeRangeIsAnsweredWhileItsKeysAreRewritten` in
`internal/gateway/etcdkv`, and `TestALargeEtcdRangeIsOneInstantOfABusyGroup` in `test/faults`. Two older tests expected the refusal, and now expect
the keys of one instant.
