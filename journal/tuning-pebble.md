# Row blocks, compression and the write buffer

## The problem

[A prototype](own-engine.md) held 1.4 to 1.8 times as much in a scale model with four changes at once: row blocks, no compression, a write buffer four times as large,
and no request ID for a post. The first three had to be measured apart, and priced.

In a profile of five nodes on `night`, with 590 MB each and a buffer of 1 MiB, compactions and flushes were 38% of the CPU. Compressing was 6.9% and decompressing 1.2%, for data that is mostly noise.

## Each change by itself

`BenchmarkFullStore` stored 600,000 posts with a buffer of 2 MiB and a cache of 8 MiB, in a file system in memory. Four variants ran side by side, each on one core of a busy AMD EPYC virtual machine, three times.

| Variant | A post, µs | KB written | Bytes of disk | A list, µs | A write's lookups, µs |
|---|---|---|---|---|---|
| 0.4 | 44, 40, 43 | 5.7 | 716 | 182, 179, 185 | 51, 40, 42 |
| No compression | 42, 43, 40 | 6.1 | 746 | 169, 153, 170 | 35, 32, 39 |
| **Compression where it saves a quarter** | 44, 40, 43 | 5.8 | 719 | 163, 167, 151 | 34, 37, 30 |
| Row blocks | 40, 33, 38 | 5.7 | 719 | 187, 187, 177 | 43, 39, 36 |
| Row blocks, compressed where it saves a quarter | 36, 33, 36 | 5.7 | 722 | 199, 186, 205 | 42, 39, 42 |
| Row blocks, uncompressed | 31, 34, 33 | 5.9 | 759 | 181, 179, 163 | 40, 49, 37 |
| A buffer four times as large | 28, 31, 29 | 4.3 | 733 | 152, 147, 143 | 32, 30, 31 |
| That, with tables as small as before | 29, 31, 28 | 4.3 | 733 | 131, 151, 146 | 30, 35, 25 |

With `-json-entries`, in one run each:

| Variant | A post, µs | KB written | Bytes of disk |
|---|---|---|---|
| 0.4 | 60 | 3.1 | 295 |
| No compression | 43 | 5.9 | 746 |
| **Compression where it saves a quarter** | 60 | 3.1 | 296 |

These were not measured in a whole cluster, for want of a quiet machine. From that profile and these tables, the two changes that were adopted are estimated at a tenth of a full node's CPU on `night`.
So most of the aim, which is twice the load, has to come from the ledger's own changes.

## Compression: where it saves a quarter

With none, real entries would take 2.5 times the disk, and disks fill before cores do. Compressing only the last level was the first plan. But Pebble moves a table down
without rewriting it if nothing overlaps it, so keys that are loaded in order would stay uncompressed for good.

Pebble has an adaptive compressor, which samples one block in ten and picks the slower of two algorithms only if it saves a given share. Its faster one is the setting for
indexes, so setting that to none makes it choose between MinLZ and nothing. That is one profile, with no state of ours and no new format. The price is that data which would
shrink by 12 to 25% is now stored as it is. On the engine alone, writes gained nothing that can be told from noise, and reads gained a tenth or more.

## Row blocks: not adopted

They make a post about 15% cheaper in the engine, and lists and lookups about a fifth dearer than the chosen variant. For five replicas that is estimated at 5% of `night`, and about nothing on `day`. Against that, from Pebble 2.1.7's source:

- Turning columns off writes table format 4, whose footer has no checksum, and which cannot use MinLZ.
- The code that mends bad blocks decodes indexes and data, and forges an empty block. It would need both forms for good, since old tables stay.
- 0.4 reads such tables, but would take their blocks for columns when it mends one. So they could be written only once an upgrade is final.
- The switch is experimental, and Pebble's newer formats are all columnar.

To try them, set `Experimental.EnableColumnarBlocks` to return false in `pebbleOptions`.

## The buffer: 512 MiB

I expected the prototype's gain from its buffer to come from the model's tiny tables, which grow with the buffer. It did not: the last two rows above agree. But that model has only 200 buffers
of data, and a full node has 1,700. With a million posts, in one run each:

| Buffers of data | Like a full node with | KB written a post |
|---|---|---|
| 1,400 | 256 MiB | 9.8 |
| 700 | 512 MiB | 9.2 |
| 350 | 1 GiB | 7.0 |

The prototype's larger model went from 11.2 to 9.5 KB for the same factor of four. So a doubling saves 6 to 15% of the bytes, by where the levels fall.

A buffer of 1 GiB was then tried at its real size, on five nodes that shared four cores, with 790 MB of log that no flush had covered. A clean stop took 2.8 s to flush it, into memory, and a stop
allows only two seconds beyond its draining. After all five were killed, the last lease came back after 13 s. The disk's reserve, which holds eight buffers, would have to be 8 GiB.

So the default is a sixth of the cache, up to 512 MiB, where it was a twelfth, up to 256. The cache and both buffers take half of the machine's memory at most. The reserve of a disk of over 40 GiB grows with it, up to 4 GiB.
A checkpoint also came every 200,000 entries, which would have flushed the larger buffer half empty, so that count now follows the buffer. A killed node has twice as much log to apply again.
