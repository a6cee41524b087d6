# A snapshot left old parts behind, and they committed again

**Found by** an independent test of disk faults, by a model.

## How it showed

A follower crashed with parts open, and stayed away until it needed a snapshot. One bit flipped in a block of *another* range's request IDs. The node returned, and `scrub` passed. When it later took the lease, a counter read 4 after 3 transactions, and old puts overwrote later ones on all five replicas.

## Cause

A small snapshot first searches for the buckets in which its range has records. That search ignored damage, on the ground that missed request IDs are forgotten in time. Parts were later put in a last bucket, which is never forgotten, and the comment was not read again. Two things hid the result: the checksum left parts out while the range counted none, and a new holder loaded whatever it found.

## Fix

- A small install that cannot finish its search fails and changes nothing, as a large one already did. The engine takes the bad block out by itself, and the next snapshot goes in.
- The list of a range's extents always has its parts, so neither removing a replica nor rebuilding one has to find them.
- The checksum always covers stored parts. It is unchanged for a sound replica, so it still agrees with 0.3's, and `scrub` now repairs a copy that 0.3 left in this state.
- A holder that finds more parts than its log accounts for treats its replica as damaged.

I considered stepping over the bad block in the search. Buckets are numbered up to 2^31, and each failed read is slowed by 50 ms, so there is no cheap way to find the next. I also considered checking each open part against its remembered vote. That helps only for ten minutes, and costs every commit a lookup.

**Cost.** A snapshot that meets a bad block is sent twice.

## The same mistake elsewhere

I read every place in `storage/state` that goes on after damage, and every discarded error there and in `ops/scrub`. A piece stops short of the damage, a salvage and a replay list what they skip as lost, and a recovery's `Writer.Value` treats a damaged policy as missing. Removing a replica can still leave request IDs that a bad block hides. They are true records of old writes, and the next snapshot of those keys clears them.

## The count is not a proof

A model asked whether old parts can get past the holder's count. That count is exact after each write, so only the halves of a split, which both inherit it, have slack, and only until their next write.
Parts that 0.3 left behind would have to be on the replica that takes over just then, with no `scrub` since, and the upgrade begins with one. An exact test would need a digest of the parts in each write's entry, which 0.3's holders do not log. It was not built, and the case was not run.

## Tests

`internal/storage/state/clear_test.go`.
