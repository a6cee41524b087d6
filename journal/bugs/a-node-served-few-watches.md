# A node served only 128 watches

**Found by** two independent tests of etcd's clients, by a model.

**How it showed.** The 129th watch at a node was refused, and a trial balance there then waited for an hour. etcd's users keep thousands.

**Cause.** Each watch was a whole feed, and all feeds shared one count.

**Fix.** The watches of one range share one feed, as do those of one span that crosses ranges. That feed keeps its last 6.5 s of responses, and waits for nobody. A watch reads them if they cover its cursor and its recovery epoch. Otherwise it runs a feed of its own until they do, which is also how it learns whether an error of the shared feed concerns it. It remembers each key's last timestamp above its mark, so that it repeats nothing when it moves. Watches and feeds have separate [quotas](../quotas.md).

Thirty of etcd's Go clients kept 3,600 watches at one of five nodes, all on three cores. They got all 360,000 events in order, the last within 61 ms of the last write. The node peaked at 324 MiB. That is one run.

**Dropped on paper.**

- Raising the limit. Every session copies its node's whole history, so 3,000 of them beside 10 MB/s of writes would copy 30 GB/s under the history's lock.
- One feed for all of a node's watches. One range that is down would stop every mark, and one recovery would end every watch.
- Sharing from the first watch on. A lone watch of a quiet key would bring all its range's writes to its node. So a caller's first 24 have feeds of their own.

**Cost.** A shared feed carries every write to its range. A stream's new watches are still created one at a time, which took 0.2 s each across regions in that run.

**Tests.** `TestANodeServesHundredsOfWatches` in `internal/node`, and `TestWatchesShareAFeedAndEachGetsItsOwnChangesOnce` and `TestAWatchFromAnotherEpochJoinsNoSharedFeed` in `internal/gateway/feedserver`.
