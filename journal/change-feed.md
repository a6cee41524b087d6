# The change feed

## The problem

Webhooks and a warehouse had to poll nine million accounts. They need every committed change, from a small cursor, through failovers, splits and moves, and never with a silent gap.
History may cost the main job 3% of its CPU, and nothing in its waits. [Closed timestamps](closed-timestamps.md) give the marks.

## History

Every replica appends the writes that it applies to one sequence of files for the whole node. History in Pebble would add compactions and swell snapshots,
and old Raft segments have entries that never took effect. Neither was built.

**Records are chained by writes, and not by entries.** The model records every renewal, which would be 1,333 records a second on an idle node. Here a record names
the range's previous write, and the replicated state has its last one. A replica whose last write is not after the cursor needs no history at all. So an idle node writes and syncs nothing,
a new replica can answer for an idle range at once, and a cursor stays good for as long as nothing has changed.

**That chain is the only safety rule.** A snapshot, a torn file, a bad checksum, a full disk and retention all look the same to a reader: the next record does not follow its position.
So the writer may drop anything, and never stops the node or makes the loop wait. The consumer then asks the other replicas, and then every node.

**Syncs.** History must be durable before the engine is, or a restart would not apply those writes again. Syncing at each checkpoint is not enough, since Pebble also flushes by itself.
Its `FlushBegin` event runs under the lock that commits need. The engine's file system sees the creation of a flush's table, on the flush's own goroutine, and syncs the history there.

## Finding changes

A consumer has one call to each node, and asks for spans from timestamps. It stays with a range's leader, because a follower hears of a commit only with the next entry, which can take 5 s.
Each call has one reader of the history, which is moved back when a new subscription needs that. A node reports one closed timestamp for all of a call's spans.
One for each span would be an estimated 6 MB/s for a consumer of 120,000 ranges.

History is indexed by time, and not by span. A busy range is in every segment, so such an index would help only cold ones. The price is that a narrow feed which resumes from an hour ago
reads an hour of its node's history.

The consumer grants each node a window of bytes. gRPC's own would let one slow consumer hold 4 MiB for each of 90 nodes, in the memory of the node that gathers its feed.

Shards are by a hash of the key group, and not by span, so that they stay even and do not change when ranges split. Each shard's reader still goes through the whole history.

## Measured

Five nodes with 300 ranges shared eight cores of an AMD EPYC whose other cores and disk were busy, with round trips of 30, 75 and 45 ms, at 22,000 ledger requests a second. Each node wrote 4.5 MB of history a second.

| Share of the nodes' CPU, by profile | Appending | Writing | Samples |
|---|---|---|---|
| Blocks of 64 KiB | 1.5% | 2.2% | 8 s, of one node |
| Blocks of 256 KiB | 1.2% | 0.5% | 55 s |
| And prefetching the effects | 0.8% | 0.8% | 53 s |

The last two rows write in the same way, so they show the noise. The first row is a small sample, and overstates what the larger blocks gain. Timed alone, writing and deleting
a megabyte took 1.06 and 1.31 ms of CPU in pieces of 65,000 bytes, and 0.89 and 0.85 ms in pieces of 260,000. Aligned pieces took 0.78 and 0.75 ms, and direct I/O 0.58 and 0.54 ms,
neither of which seemed worth padding the blocks for.

| Whole runs, alternately | CPU for each request, µs | p99, ms | Worst wait, ms |
|---|---|---|---|
| Before any of this | 130, 127, 120 | 57, 56, 57 | 90, 80, 176 |
| With blocks of 64 KiB | 120, 159, 118 | 58, 240, 57 | 266, 527, 168 |
| Later, with history turned off | 160, 134, 162 | 70, 57, 61 | 172, 106, 102 |
| With blocks of 256 KiB | 152, 144, 145, 160 | 58, 62, 58, 60 | 92, 131, 99, 110 |

The run with a p99 of 240 ms looked as if history held up the log's syncs. So I timed a loop of syncs while history was written for 3 s in every 6.
With five writers of 4.5 MB/s, the p99 was 6.3 ms without and 6.7 ms with, but the only two waits of 400 ms were with. With one writer of 9 MB/s and the larger blocks, on a busier disk,
it was 51 and 54 ms, and both halves had waits of over 400 ms. So this disk stalls by itself, and a rare stall from history is not ruled out.

| One consumer of every key | |
|---|---|
| First mark | 0.22 s |
| From a write's acknowledgement to its delivery | p50 7 ms, p99 15 ms, worst 20 ms |
| Serving it | 2.4% of a node's CPU |
| Catching up | 63,856 changes, or 66 MB, in 0.51 s |

With 12,000 ranges on the same five nodes, at 10,000 requests a second, the first mark took 1.6 s, the p99 of delivery was 17 ms, and the latest mark was never more than 5.97 s old.
That is nearly twice the leases of a node in a full-size cluster.

## What the checks catch

Each of these was planted by itself, and run against 20 seeds and the feed's scripts.

| Planted bug | Seeds that fail | Scripts that fail |
|---|---|---|
| A reader crosses a gap | 2 | 2 |
| A range counts as idle without a look at its last write | 16 | 5 |
| A mark is not the least closed timestamp | 16 | 4 |
| A node's closed timestamp counts for a subscription that it has not seen | 7 | 2 |
| Former replicas are not asked | 0 | 1 |
| History is not synced before a flush | 0, and then 10 | 0, and then 1 |
| History is not synced before a snapshot | 0 | 0 |

Five nodes have each write, which hid the missing sync until the simulation checked each node's history when it starts. Only a unit test catches the last row.

The 374th seed found a real one. A feed chose its first mark by the highest of the nodes' clocks, so one node that was three hours ahead kept it from starting. It now uses only committed timestamps.

## What the checks missed

**A new feed began with half a transfer**, in 8 of 30 starts under load. A leg is logged about 100 ms after its transfer commits, and a feed has everything that is logged after its start.
The judge had excused exactly this case, since a copy of the keys needs those legs. But anybody who adds up entries must leave them out. They are now flagged, and the ledger's feed drops them.
It can therefore skip an entry's number as it starts. Delivering the other legs too would only move the edge further back.

**History does not move with replicas.** After five nodes were replaced by five others within 25 s and stopped, a cursor from just before got the error for one that is too old.
Copying history would multiply the size of a busy range's move, and waiting would make every decommissioning take an hour. The command says so, and does neither.

Four seconds of a full disk on every node deleted all history, since payments came first. [That has changed](bugs/full-disks-erase-history.md).
