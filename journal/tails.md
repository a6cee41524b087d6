# Tails of lists, and level 0's sublevels

## Tails

A list seeks in every level of Pebble, and nearly always returns what the last one did. So the engine keeps the last 101 keys of
key groups that are listed twice running, and a post extends them. Heads needed nothing new, since the rows already have them.

| Question | Choice |
|---|---|
| Share decoded keys with responses, or keep stored records | Stored records. Each read still verifies the checksum, and is counted and limited by the same code. It costs a copy |
| How to bound them | A fixed table with 128 KiB for each tail, which needs no lock in common |
| A change in the middle of a tail | Drop what is before it. The same rule serves archiving's deletes |
| Snapshots, repairs and deleted spans | The rows' list of changed spans |

**The gain is small.** On `day` with 48 clients and nearly empty stores, scans fell from 4.4% of the nodes' CPU to 3.6%, in one profile each. For one merchant
with 48 clients, on two saturated cores, a request cost 62.4 µs with tails and 61.8 without, while the median balance waited 23 ms against 51.

A random test compares each scan with Pebble's, through every kind of change. It passed 300,000 steps. It and a concurrent test caught four of five planted bugs, and the fifth got a test of its own.

## Sublevels

`BenchmarkFullStore` printed that a read searched 159 levels. Of 101 tables in level 0 of a smaller run, 82 had only request IDs.

IDs are filed in buckets of time. A flush that spanned two buckets wrote one table for both, and Pebble puts a table one sublevel above the highest that it overlaps. So
each flush added a sublevel, like a staircase. Pebble compacts level 0 by the depth at any one key, which stayed small, but every iterator allocates for every sublevel.
Tables now end with each bucket.

| One run each, 750 MB | Levels | Balance | List | A write's lookups | Bytes written for a post |
|---|---|---|---|---|---|
| Before | 159 | 4.6 µs | 298 µs | 205 µs | 5,591 |
| After | 5 | 3.0 µs | 117 µs | 31 µs | 5,650 |

That benchmark never forgets an ID, so it overstates the gain. A real node's staircase ends with the buckets that it forgets, which by estimate leaves 15 to 30 steps at the peak of `day`.
Nodes with full stores were not measured.

## An idle store

`Tidy` decoded every replica's record each 20 s, which was 5 to 9% of the CPU of an idle node with 20,000 replicas. Once no key has been written for two minutes, it
does so a sixth as often. The gain was not measured.
