# The last key of a prefix was never returned

**Found by** an independent test of etcd's API, by a model.

## How it showed

A read of the last key of a prefix that covered several ranges failed with `Unavailable` every time, while another key there was being written.

## Cause

A descending read that did not fit one answer read its whole span forward, and sorted it. A range of several pages must not change while
it is read, so a write to any key failed the call.

## Fix

A descending read walks the ranges from the last, and takes only counts once it has its limit. In either direction, a key that was
rewritten past the limit still counts as found, since its creation shows that it was there. The cost was not measured: it reads less than before.

A read that itself needs over 4 MB of one range can still fail in this way. [That was fixed later](etcd-large-reads.md).

## Test

`TestKeysPastTheLimitMayBeRewritten` and `TestARewrittenKeyIsNeverShownBesideOlderOnes` in `internal/gateway/etcdkv`.
