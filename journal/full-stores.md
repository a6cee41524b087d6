# The engine on full stores

## The problem

Nearly every figure had come from stores that start empty. A full node has 427 GB. By estimate its indexes and filters were ten times
the default cache, and compactions alone would have taken two cores on `night`. Nine two-core nodes that were filled to about 10 GB each
failed 3% of their requests.

## Method

Two scale models, which [the benchmarks' page](../test/bench/README.md#full-stores) describes. Both run on a 32-core AMD EPYC virtual machine.

`BenchmarkFullStore` stores a million posts as a follower does, with a 4 MiB buffer and a 12 MiB cache, and times the last quarter.
Its figures are single runs, side by side, while other work kept the machine overloaded. Bytes can be trusted, and times only to a fifth.

## Writing

| For each post on one replica | CPU, µs | Bytes written | A list, µs |
|---|---|---|---|
| 4 KiB blocks | 89 | 7,382 | 183 |
| 16 KiB blocks | 69 | 7,127 | 151 |
| **Those, handed to the kernel 256 KiB at a time** | **56** | 7,242 | 152 |
| That, uncompressed | 52 | 7,071 | 161 |
| That, with 32 KiB blocks | 51 | 7,204 | 153 |

Compression stays. This data does not compress, real entries may, and the gain was within the noise.

The tree's shape was raced with a 512 KiB buffer, for a depth nearer to a full node's, on a file system in memory:

| Flushes merged at once | Base level, in buffers | Ratio of levels | Bytes written | A write's lookups, µs |
|---|---|---|---|---|
| 4 | 8 | 10 | 11,053 | 22 |
| 4 | 8 | 5 | 11,644 | 17 |
| 4 | 4 | 4 | 9,933 | 22 |
| **8** | **8** | **10** | **8,783** | 44 |
| 8, with no multi-level compactions | 8 | 10 | 9,166 | 22 |
| 8, likewise | 8 | 5 | 9,899 | 25 |
| 8 | 4 | 6 | 9,060 | 59 |
| 16 | 16 | 10 | 9,784 | 105 |

Lookups depend mostly on how many flushes were waiting when the run ended. A post is stored five times and looked up once, so
eight won. No shape does much better: a levelled tree rewrites each entry about ten times. Only tiered runs would
change that, and Pebble has none.

A checkpoint flushes the buffer, and came every 64 MiB of log. So a larger `--memtable` had changed nothing. They now follow it. The price is a
longer replay: a node that was killed with 274 MB of log started in 1.7 s, on the overloaded machine.

## Looking up

- Pebble's `Get` never uses the last level's filters, and has no option to. Since the holder began to evaluate with it, each of a
  post's two new keys read a block. An iterator uses them, but reads a key that exists from every level that has it. So a lookup
  guesses which it needs, from the fate of the last key of the same length.
- With a large buffer, searching it for new keys was 8% of a node's CPU on `night`, with 6,669 ranges. Each row is now a Bloom
  filter of its keys' unflushed writes, and a lookup that passes it reads only tables. A separate filter would have cost every
  replica another cache miss for each key. In one profile of each, evaluation fell from 13% of a node's CPU to 9%.
- Any snapshot or bulk delete voided every row of the node, and the ledger's archive deletes in bulk. Each now voids only its own span.
- etcd's `Range` with a limit of ten over 20,000 keys took 10 ms in the engine, to count them. A remembered count makes that 24 µs,
  while the range is not written. Paging through a span, or reading one that is being written, still counts every key.

## Together

Five nodes with TLS and the default round trips, 60 ranges and 1.4 to 1.8 GB each, sizes divided by 256, on a quiet machine. 6117f8f was
patched so that its levels follow its buffer too. Three alternating runs of 8 s, at 4,444 requests a second a node on `day` and half that on `night`.
The new build also had plain frames between nodes, so not all the gain is the engine's. Creating, syncing, opening and deleting the model's
small tables was about a seventh of a node's CPU in one profile, which a full node would mostly not pay.

| Server CPU a request, µs | 6117f8f | After |
|---|---|---|
| `day` | 346, 388, 390 | 236, 254, 271 |
| `night` | 843, 868, 873 | 593, 595, 638 |

That is two thirds, and the aim was a third. Before those runs, both clusters were restarted together with the small sizes, and had
to reshape their trees under load. Both were overloaded meanwhile: 6117f8f failed 1,919 requests, and the new build failed none, with
a p99 of 2 s for posts. Nothing has been run with default sizes and more data than memory.

## The log's writes

Direct writes were expected to cut a sync's CPU to a fifth. A C program overwrote blocks that were already allocated, as a reused
segment's are, 300 times in each way by turns, on ext4 over a virtual disk with a write cache:

| CPU of a 14.5 KiB write, µs, in three runs | |
|---|---|
| **Through the page cache, then `fdatasync`** | 202, 159, 171 |
| `O_DIRECT`, then `fdatasync` | 206, 172, 184 |
| The same in whole pages | 197, 166, 182 |
| `O_DIRECT` and `O_DSYNC` | 200, 166, 188 |

Writes of 1.5 and 48.5 KiB were as even. The machine was busy, and the cost is probably that of sleeping twice, for the write and for the
flush. So the log stays in the page cache, from which a returning peer's entries are also read. A disk with no volatile cache may differ.

## Space

Pebble compacts only under the pressure of writes, so deletions stayed in the buffer or in level 0 for good. `Tidy` flushes a quiet
store, and compacts where that frees a quarter of what it rewrites. Its first version passed its unit test and freed nothing on real
nodes: the scrub had pinned the old tables, and closing a pin does not make Pebble delete them. Only the next flush does.

## Not tried

- Taking request IDs out of the tree. They already have tables of their own, in order of time.
- Saving a range's progress less often than its writes. A restart would find data ahead of its position, which checksums and
  snapshots rely on.
