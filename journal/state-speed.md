# The cost of a post, a read and a list

## The problem

Every replica evaluates every write, so a post costs five times what is measured here. A post makes five
lookups (request ID, entry ID, sequence, balance, entry) and five writes.

## Method

`GOMAXPROCS=2 go test ./internal/storage/state -run xxx -bench Ledger -benchtime 60000x`: a million merchants, 2.2 GB of
tables in the operating system's cache, and a block cache of 256 MiB. Figures are the process's CPU time in
microseconds, with flushes, compactions and garbage collection. Each is one run on a busy 32-core AMD EPYC
virtual machine. Trust only differences of more than about a third. Lists read the 10,000 merchants that have
100 entries, most of them stored side by side, which flatters every variant.

## First round: a cold cache, 100,000 operations

| Variant | Post, Zipf | Post, flat | Balance, Zipf | List 10, flat |
|---|---|---|---|---|
| One reused iterator, every level's filter, 16 MiB memtable | 136 | 134 | 44 | 60 |
| The same without the last level's filter | 108 | 252 | 39 | 70 |
| The same with `Get` for every lookup | 106 | 234 | 21 | 68 |
| The same without read-triggered compactions | 103 | 193 | 33 | 68 |
| Row blocks | 132 | 170 | 20 | 75 |
| One index block a table | 93 | 124 | 21 | 62 |
| That, uncompressed | 98 | 116 | 22 | 62 |
| That, with 16 KiB blocks | 90 | 131 | 27 | 72 |
| That, with a 64 MiB memtable and a 256 MiB base level | 78 | 77 | 23 | 65 |
| That index, with values in blob files | 67 | 64 | 17 | 103 |

## A wrong guess

`Get` stops at the newest level that has a key, and an iterator is better at finding nothing. So the evaluator
was made to say which it expected, and the writer used each where it should win. With a warm cache and
otherwise equal settings, a flat post went from 95 to 192, and a Zipf post from 116 to 100. The profile showed
the block cache's cold hand sweeping for blocks to evict. Probably `Get` touches a block once for the sequence
and again for the balance, which marks it hot. The hint was removed. `Get` serves only a read of one key.

## What was chosen

Reused iterators with every filter, one index block a table, a 32 MiB memtable, a 256 MiB base level and 8 MiB
tables in level 0. A 64 MiB memtable was faster still (135 against 178 for a flat post, in the `Get` round),
but two of them are too much of an idle node's 200 MB. Blob files made posts cheaper and lists dearer, and
were left off: a real merchant's entries are spread over time, so each could be a disk read.

| | Zipf | Flat | Zipf, 10,000 merchants (all cached) | Allocations |
|---|---|---|---|---|
| Post | 56 | 97 | 42 | 31 |
| Balance | 14 | 42 | 2.7 | 1 to 3 |
| List 10 | 52 | 42 | 23 | 10 |
| List 100 | 250 | 257 | 120 | 15 |

The flat balance includes compactions left over from the posts before it. Its elapsed time was 26.

Results are cut from shared chunks, which took a list of 10 from 25 allocations and 15 KB to 10 and 10 KB. A
replica that does not answer reuses that memory.

## What is left

With everything cached, a post's time in apply and commit is 66% lookups, 16% memtable inserts and 10% decoding
the request, which makes nearly all of its allocations. The evaluator hardly shows, so neither an overlay in
place of the indexed batch nor a decoder of our own was tried. The next thing to try is a cache of counters in
front of Pebble, which would save the two lookups that read data blocks.

[Cheaper writes](cheaper-writes.md) has that cache, and what followed.
