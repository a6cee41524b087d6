# A large delete went to every shard of a feed

**Found by** an independent test of feeds, by a model.

**How it showed.** 300 keys of one group were deleted and put again. Both shards got the delete, and the consumer that was a moment behind wiped the new keys from the copy that the two shared.

**Cause.** A delete of over 256 keys is logged as a span, which was tested against the feed's span and not against its shard.

**Fix.** A span within one group goes only to that group's shard. A span across groups cannot be divided by a hash, so its log entry now lists the keys as well. A shard gets its own keys from the list, and a feed with no shards still gets the span. 0.3 applies such an entry correctly, so it needs no gate.

Exporting the hash would have been cheaper, but would have left every existing consumer wrong. Logging only the list would have made scans step over each deleted key.

**Cost.** A large delete across groups logs its keys, and a step of it stops at 4 MiB of them. A span that a holder of 0.3 logged has no list, and still goes to every shard if it crosses groups.

**Test.** `TestEachShardHearsOfTheDeletionOfJustItsOwnKeys` in `internal/storage/state`.
