# Looking up new keys

## The problem

The target for full stores is 0.6 of release 0.2's CPU for each request. A profile of five nodes with 1.3 GB each, with the cache and the
write buffer divided by 256 and 48 clients, showed where the engine's part goes on `night`:

| | Share of a node's CPU |
|---|---|
| Flushes and compactions, with the writing and deleting of tables | 32% |
| Evaluating posts | 15% |
| Of that, looking up keys | 9%, and 4% more for request IDs in the two minutes after a restart |
| Reads | 3% |
| Commits to the write buffer | 2% |

The model flatters the last row, since its buffer of 1 MiB fits in the processor's cache. It overstates the first: about a third of that is
creating, syncing and deleting tables of under 1 MB. All figures on this page are single runs on a busy 32-core AMD EPYC virtual machine, unless they say otherwise.

A post looks up two keys that do not exist: the record of its ID, and its entry. Bloom filters answer both. But Pebble first builds an iterator for each
of about ten levels, and fetches each table's index from the block cache. Asking the filters was a small part of the time.

## Options

| Option | Verdict |
|---|---|
| Remember the empty span after a merchant's last entry | Not built. It helps only one of the two keys, and learning the span reads a block in every level |
| A Bloom filter for each key group or range on its holder | Not built. A new holder would have to scan its 85 GB to fill them |
| **Keep the tables' own filters in memory, and ask them directly** | Chosen |

The engine keeps a list of its tables, and loads a table's filter when a lookup first needs it. The list does not have to follow compactions, since they add no key. It must
follow flushes and snapshots, and the row cache already knows which keys those may have brought. Any doubt sends the lookup to Pebble, as before.

The first plan was to list the tables again after each flush. By estimate that would have cost the model, which flushes eight times a second, most of the gain.
So the list is replaced once the lookups that it could not answer have cost as much as listing will. The row cache forgets its flushed writes at the same moment.

The row cache used to learn only of the flushes that a checkpoint asks for. With a write buffer of under 96 MiB, Pebble also flushes by itself in between, and the row cache's filter of
recent writes filled up. It now learns of those too.

## What it gains

At 5,000 `night` requests a second, on the same stores:

| Share of a node's CPU | Before | After |
|---|---|---|
| Looking up users' keys | 11.1% | 5.6% |
| Of that, asking filters directly | | 1.7% |
| Of that, loading filters and listing tables | | 0.4% |

`BenchmarkFullStore` shows much less: 23 and 26 µs before, against 18 and 23 after, with a buffer of 2 MiB and a cache of 24 MiB. With a cache of only one and a half
buffers it was worse, at 44 and 51 µs against 29 to 34. Its profile showed most of the time still in Pebble. The likely reason is that it does all its writes before any lookup, so that
the row cache's filter is full. That was not confirmed.

Filters take up to a fifth of the cache, and the block cache gives up one and a half times what they take. It would have held the same filters, and the tables' indexes too.

## A balance that did not fit

The profile still showed reads of balances from Pebble. A row had room for 96 bytes, and a balance of the workload took 94 with its key after 850 posts. A few more digits
and it no longer fitted, which happens first to the busiest merchants. Stores that begin empty hide this. A row now has room for 128 bytes, and there are a fifth fewer. The gain was not measured by itself.

## Compactions

Nothing that was tried made them much cheaper. These are `BenchmarkFullStore` with 500,000 posts and its files in memory, run side by side:

| | CPU for each post on one replica, µs |
|---|---|
| As it is | 34.7, 33.0, 32.9 |
| No compression | 34.2, 31.9, 32.2 |
| Blocks of 32 KiB | 38.5 |
| Pebble's older row blocks | 28.4, 26.9, 29.4 |
| Row blocks and no compression | 24.2, 28.2 |

Row blocks would save about 4% of a node's CPU on `night`. They were not taken. The code that finds and mends bad blocks reads columnar ones, in 0.2 as well, so it would need both formats and a
version gate. To try them, make `EnableColumnarBlocks` return false in `tuning.go`.

Each entry is still rewritten about ten times, at 4 to 5 ns a byte spread over dozens of functions. Only [tiered runs](full-stores.md#writing) would change that.

## The whole release against 0.2

**The target of 0.6 was missed.** These are three alternating runs of 6 s on a quiet machine: five nodes with 1.6 to 1.9 GB each, 60 ranges, TLS, 48 clients and the sizes divided by 256.
They have all of 0.3, with its history of changes for the feed, so they do not show which change gains or costs what.

    GOMAXPROCS=4 go run ./test/bench/fullsize cost --binary $PWD/lk --dir /tmp/full --entries 350 --rate 22220 --clients 48 --warmup 5s --duration 6s

| | 0.2 | 0.3 | Ratio of the medians |
|---|---|---|---|
| CPU a request on `day`, µs | 345, 367, 364 | 218, 259, 257 | 0.71 |
| On `night` | 728, 708, 735 | 625, 592, 622 | 0.85 |
| A balance's p99 on `day`, ms | 2.8, 4.2, 7.2 | **5.4, 7.7, 6.6** | |
| On `night` | 12.1, 4.8, 7.0 | 9.2, 4.9, 5.3 | |
| A post's p99 on `day` | 58, 65, 185 | 63, 53, 66 | |
| On `night` | 311, 61, 64 | 395, 66, 67 | |
