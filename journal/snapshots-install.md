# Installing snapshots

## The problem

A new node receives thousands of tiny ranges, and a repair may move one of several GB. Each must replace the
old replica atomically and durably, in bounded memory, while other ranges keep committing. The engine has no
write-ahead log, so only a flush or an ingest makes anything durable.

## What Pebble v2.1.7 does

- An ingest is durable at once, even when earlier commits are not. After a crash, a snapshot of a split's right
  half could sit beside a parent that has not split yet. So the engine flushes first.
- An ingest that overlaps a memtable is by default queued like one, and only the WAL would save it.
  `DisableIngestAsFlushable` makes it wait for a flush instead, and later commits wait behind it. Flushing
  first also takes that wait out of the commit pipeline.
- Overlap goes by a table's bounds. One table from a range's IDs to its keys would cover other ranges' fresh
  writes. So there is a table for each bucket of IDs, one for the range's state, and one for each 32 MiB of keys.
- An ingest excises only one span, which is given to the keys. Old IDs, and the keys of a right half that the old
  replica had not yet split off, are cleared by range deletions inside the ingested tables.
- Excising removes keys from under a `pebble.Snapshot`, so an outgoing snapshot is an iterator.

Installs have since [stopped excising](refills.md#no-excise).

## Two paths

Up to 1 MiB, a snapshot stays in memory and goes in as an ordinary batch, and concurrent installs share a
flush. Ingesting these too was not built: each would sync at least two tables and the manifest, and commits
wait for the manifest. Old keys are deleted one by one, up to 256 in an extent, so that thousands of installs
do not fill the memtable with range deletions. Anything larger is written to tables as it arrives.

Measured with `go test ./internal/storage/state -run xxx -bench Snapshots -benchtime 1x`, `GOMAXPROCS=2`, sender and
receiver in one process, on a busy 32-core AMD EPYC virtual machine. One run each, with 16 MiB memtables and
incompressible values. The receiver commits to another range every millisecond.

| Ranges | At once | Time | Flushes | Longest commit | Peak Go heap |
|---|---|---|---|---|---|
| 2,000 of 4 KiB | 1 | 16.0 s | 2,000 | 43 ms | 15 MiB |
| 2,000 of 4 KiB | 32 | 1.1 s | 82 | 27 ms | 19 MiB |
| 8 of 64 MiB | 2 | 3.1 s | 8 | 12 ms | 27 MiB |
| 1 of 2 GiB | 1 | 14.4 s | 1 | 7 ms | 27 MiB |

A flush costs about 8 ms whatever it holds, so small snapshots must be installed many at once. The heap figure
leaves out Pebble's cache and memtables.

## The stream

Chunks of about 64 KiB each carry a CRC of everything so far, and an empty chunk ends the stream. The receiver
also checks that keys ascend and lie in the range, so a sender's bug cannot damage a neighbour. Staged tables
are in a directory that `Open` empties.

## How it is tested

`TestCrashDuringInstall` clones the disk before each create, sync, link and remove of an install, every other
time with half of the unsynced data. Each clone must open to the last flush, to that with the neighbour's
writes, or to those with the whole snapshot. The test fails when either flush is removed, when either kind of
clearing is, and when `Open` leaves staged files.

The test hung now and then at first. `MemFS.Link` takes its read lock twice, and deadlocks with a `CrashClone`
that starts in between. Anything that crashes a `MemFS` during an ingest must keep the two apart.

## A new node's disk

After a cluster grew, two new nodes had 2.0 and 3.9 GB of tables, and the others 0.3 GB. The guesses were ingested tables,
destroyed replicas and a hot key group. That run was not repeated, but a smaller case shows the same with none of them:
a sixth node joins five that
have 6,000 ranges of 50 KB, with no traffic. It ends with 3,800 replicas and 180 MB. One run each, on five shared cores:

| | Flushes in a minute | Compacted | Deepest level 0 | Most on disk | 3,500 replicas after |
|---|---|---|---|---|---|
| As it is | 1,475 | 7.4 GB | 31 | 1,610 MB | 36 s |
| Tables are deleted at once | 1,670 | 10.5 GB | 40 | 233 MB | 35 s |
| Each flush waits 250 ms, and 12 snapshots go to a peer at once | 126 | 5.2 GB | 2 | 1,056 MB | 35 s |

Each flush has ranges from all over the key space, so Pebble keeps rewriting the whole base level. That
makes dead tables faster than the 128 MiB/s at which they are deleted. Pebble counted up to 1,393 MB as obsolete, and
none 20 s after the rush. So it is a queue, and no leak. Pebble also deletes faster once less than 16 GiB is free.

Nothing was changed. Deleting at once brings back [the stalled syncs](lagging-transferee.md#a-giant-key-group). Spacing
the flushes saves a third, and triples the snapshots on a link. Holding installs back until the queue is short, which was
not built, would slow repairs to save space that is free. The waste would end only if a small snapshot were made durable
in the Raft log, with no flush.

## Posts that wait while a cluster shrinks

The fault suite's limit for planned work is 400 ms. In about half of its runs, some 38 posts of 2 to 3 million waited 420 to 640 ms
while three nodes were decommissioned. Reads went on, and the count is that of one node's posts.

**The first guess was wrong.** A node that takes in thousands of small ranges flushes some 25 times a second, and Pebble stopped writes
at 100 levels in level 0. The limit went to 1,000, and the next run passed. But two runs with timings around every apply and sync
both failed, at 466 and 471 ms, with no stall. Level 0 did reach 104 levels, so the higher limit stays.

| Those runs showed | Change |
|---|---|
| The applier waited on misses in the block cache, whose size had fallen to nothing. Each outgoing snapshot held an iterator until its receiver answered. That pinned up to eight flushed memtables of 32 MiB, and Pebble charges those to the cache | A snapshot or an export pins files, and opens an iterator only to read the next megabyte (0865e53) |
| Destroying a replica looked for buckets of request IDs, and stepped over all that earlier ones had deleted: 80 to 170 ms a commit | It leaves a key at the head of each bucket |
| Unlinking a checkpoint's log segments held up the next sync for 100 to 170 ms | Another worker unlinks them (7e5e855) |

| Not chosen | Why |
|---|---|
| A larger cache | It hides the fault until more snapshots are open at once |
| A plain `pebble.Snapshot` | It loses the keys that an ingest excises |
| The set of buckets in memory | It would have to be rebuilt at each start, and kept in step with every install |

In the same instrumented run afterwards, at most two flushed memtables were pinned, no apply took over 80 ms, and the posts' p99.9 fell
from 202 to 123 ms. The worst wait was 320 ms, for a read during a handover.
