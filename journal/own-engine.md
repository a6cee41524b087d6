# An engine of our own, and why Pebble stays

## The problem

With full stores the engine is half of a node's CPU on `night`: compactions and flushes 28%, lookups 12% and applying 6%, in one profile. A levelled tree
rewrites each entry about ten times, and [no shape of Pebble's does much better](full-stores.md).

## The prototype

[The patch](attempts/own-engine.patch) has 800 lines of engine. A write is appended to its range's buffer, unsorted. A checkpoint sorts all buffers into one shared file.
Each range merges its own runs eight at a time, and a run of 12 MB or more is rewritten only to free space. Each run has an index and a filter.

All figures were measured at 1a558e35 on AMD EPYC virtual machines. The first table is one replica's posts in real files: 104 ranges of the real size, which is
6.4 GB, with the buffer and cache divided by 64. The machine was busy, and repeats differed by a fifth.

| Engine | µs a post | KB written | A new ID's lookup, µs | A list, µs |
|---|---|---|---|---|
| Pebble, as in 0.4 | 63 | 11.2 | 9.6 | 123 |
| With a buffer of 1 GiB | 61 | 9.5 | 9.9 | 127 |
| With value separation | 71 | 6.8 | 9.2 | 181 |
| With two keys a post | 52, 44 | 9.5 | 10, 7.6 | 127, 92 |
| With row blocks, uncompressed | 39 | 11.4 | 8.4 | 112 |
| With those, two keys and 1 GiB | 28 | 8.1 | 8.1 | 116 |
| Runs | 15 | 3.7 | 0.7 | 89 |
| Runs, with no request IDs | 12, 10 | 3.6 | 0.6 | 85, 77 |

The second is five nodes on eight quiet cores, with their files in memory, 60 ranges and 1.2 to 2.7 GB each, and sizes divided by 256. A rate is held if no request
fails and no p99 passes 500 ms. Rates rose in steps of about 30%.

| Build | `day` held, a second | µs there | `night` held | µs there |
|---|---|---|---|---|
| 0.4 | 40,000; 52,000 | 176; 155 | 19,000; 15,000 | 373; 497 |
| Row blocks, uncompressed, a buffer four times as large and no request IDs | 66,000 | 117 | 30,000 | 254 |
| Runs, and a post that the store understands | 100,000; 100,000 | 78; 77 | 44,000; 44,000 | 162; 161 |

## Why it was not adopted

- **Most of the gain needs no engine.** On a real node of 427 GB, with its 6,666 ranges, disk reads and archiving, the whole prototype is estimated at 1.5 times 0.4
  on `day` and 2.1 on `night`. Tuned Pebble with the same post is estimated at 1.3 and 1.6. On nearly empty stores with that many ranges it gained 0 to 20%.
- **It lost data.** After all nodes were killed and restarted, the workload reported 199 and 327 wrong answers in two tries, and none without the kill. The likely cause is
  that a range's progress is saved in Pebble and its data in runs, at different moments.
- **It lacks most of an engine**: recovery, splits, snapshots, repair, a cache and the scrub. Those are estimated at 5,000 lines, and a bug there could hit all five replicas.
  Raft was being replaced at the same time.
- **Two costs are open.** A new holder must load 430 KB of indexes and filters for each range, which could lengthen a failover. Under Zipf a list took 8.4 reads, against Pebble's 2.1.

## When to look again

It writes a third of the bytes, and sealed files could move to an archive or a bucket without being rewritten. Disks fill before cores do, so those are better reasons
than CPU. A range's progress, descriptor and request IDs would have to go with its runs, in one record of a manifest. It should be tested against Pebble through a crash at
every write, and run first on two replicas of five, where the scrub compares the two.
