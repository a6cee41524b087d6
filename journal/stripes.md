# Stripes bound the size of a compaction

## The problem

A full node has two thirds of its reserve to compact in. Level 0 and the base level each grow to eight write buffers, which is a whole reserve or more.
Each flush has keys from everywhere, and ends its tables wherever they reach their size. The overlaps chain both levels into one compaction, which frees nothing until it ends.
Pebble repeats it when it fails, and prefers it to any that we ask for. So [deletes freed nothing](bugs/deletes-behind-a-large-compaction.md), and [`recover` filled its survivors' disks](bugs/recover-fills-the-disk.md).

## Options

| Option | Why not, or why |
|---|---|
| Smaller levels | They would rewrite the base level about three times as often on every node, and level 0 has no bound while compactions are behind |
| Count a node as full once its next compaction would not fit | A disk of 600 MiB would hold a third less, and writes would be refused on and off |
| Cut the tables by excising, and compact the pieces | An excise [can drop keys at a bad block](refills.md#no-excise) |
| **End all tables at the same keys** | Nothing overlaps across such a key, so each compaction keeps to one stripe. Pebble already asks us where a table must end |

Only the last was built.

## Choosing the bounds

The first two versions divided a heavy stripe where one of its tables began. That worked on real processes, but not with 24 flushes in level 0 and nothing below.
A flush leaves a small remainder at a stripe's end, so seven of ten bounds fell within 1% of the keys. And the first flush came before any bound, and chained all the stripes.

The engine now samples 256 keys for each write buffer that it commits. They stand for a level 0 that is due, and the base level's tables stand for themselves.
A stripe is halved once it weighs over a sixth of the reserve, and a sixteenth of the whole. With more than 48, the lightest neighbours are joined. No bound moves, since the tables on either side of the old and the new one would overlap.
Bounds are not saved. A start finds them again as the gaps between the tables.

Stripes were at first only for disks that are filling up. But other files can fill a disk at once, and tables that are already written cannot be divided without room.

## Cost

`go test ./internal/storage/state -run xxx -bench FullStore -benchtime 20000x`, with and without `-spare-kib 0`. It is a scale model of a full node. These are from one run each on three busy cores, so only the bytes are exact.

| | Without | With |
|---|---|---|
| Bytes written for a post | 6,152 | 5,525 |
| CPU for a post | 67 µs | 59 µs |
| CPU for a balance, a list and a post's lookups | 5.9, 253 and 28 µs | 4.1, 205 and 35 µs |

A flush makes up to 48 more tables, and syncs each. With a buffer of 32 MiB on a large disk there are only one or two stripes. Four times in each buffer, a commit waits while the engine lists its tables.
