# The log's index, and reading it back for a peer

## The problem

With [our own Raft](own-raft.md), the plan was to make the log as cheap as the rest. Each group's index is a slice that grows, so an append sometimes allocates and always touches cold memory.
And a returned peer's entries were read back one at a time. The plan had two cures: one array of slots for the whole log, chained by range, and catching up in one pass.

A profile set the most that either could gain. Six nodes with 3,000 ranges served 3,000 requests a second of `night`, and east returned after 20 s. In the next 6 s they used 9.5 s of CPU, against about 7.5 with no fault.
Appending to the log and prefetching for it took 0.18 s of that, of which 0.08 was copying and checksums. Reading back took 0.16 s. Storing writes in Pebble took 1.3 s.
About 70,000 entries were owed, so a missed write cost roughly 29 µs in all, and 2 of that was reading. That is one run, and the count is an estimate from the rate.

## The index: not changed

[The prototype](attempts/chained-index.patch) has two steps. The first keeps a group's last term and its last two entries inside the group. The second chains the slots. It frees nothing, and does not keep addresses in order through a truncation.

These are three alternating runs of `go test ./internal/store -run xxx -bench 'Renewal|Takeover|CatchUp'` on an otherwise idle AMD EPYC virtual machine, in µs for each range. Both later columns also have the decoder that does not allocate, which accounts for the first fall in allocations.

| | Before | Inline | Inline and chained |
|---|---|---|---|
| Renewal, over five replicas | 26.1, 24.1, 20.9 | 25.2, 25.7, 22.7 | 23.9, 29.0, 21.8 |
| Its allocations | 12.0 | 8.0 | 7.8 |
| Takeover, over five replicas | 52, 86, 53 | 48, 50, 52 | 47, 46, 49 |
| Catching up on four renewals, the leader | 7.0, 7.7, 7.2 | 8.1, 8.1, 9.6 | 14.5, 9.1, 11.9 |
| Catching up on 13 writes, the leader | 20, 21, 16 | 14, 14, 18 | 15, 17, 14 |
| Reading back an entry of a hot group | | 1.4, 1.1, 1.0 | 2.9, 2.8, 1.7 |

**Neither step makes a renewal cheaper.** The loop already prefetches the end of each slice, and a slice that grows by a quarter seldom allocates: the chain saves 0.24 allocations a renewal.
A chain also has no random access. Each load walks from the tail, on the loop, so a hot range that is far behind costs the square of its backlog unless the chain gets skip links. So both steps were dropped.

## Reading in one pass: kept

`RunLoads` sorts all the entries of a batch by address, opens each segment once, and reads entries that lie within 4 KiB of each other together. If such a read fails, its entries are read singly, so a bad block is blamed only on those that lie in it.
Truncation's copies use the same code.

`go test ./internal/storage/raftlog -run xxx -bench CatchUp` reads a fifth of 6,667 groups from the page cache. These are µs an entry, in three alternating runs on four cores of a busy Xeon virtual machine.

| The peer has missed | One at a time | One pass for each batch | One pass for everything |
|---|---|---|---|
| Four renewals a group | 1.4, 1.4, 1.3 | 2.1, 1.7, 1.1 | 0.9, 0.8, 0.8 |
| 20 s of writes | 2.8, 2.7, 2.1 | 2.8, 3.1, 2.7 | 2.1, 2.1, 1.9 |
| 3 minutes of writes | 5.8, 5.7, 5.0 | 3.4, 3.1, 3.0 | 2.1, 1.9, 1.9 |
| 100,000 writes to one group | 2.6, 2.6, 2.2 | 1.3, 1.3, 1.1 | 1.6, 1.4, 1.4 |

It halves the cost of a long absence, which used to open a file for each entry, and of a hot group. **After a short absence it is no better, and perhaps a tenth worse**, since a batch's entries lie far apart and the sort is wasted.

One pass for everything would save under 1 µs more of those 29. It would also give up the order in which ranges catch up, which sends the busiest leases home first. So batches stay.
It may be worth another look where the log is not in the page cache, which was not measured.

## What stands in the way

In the loops alone, a missed write now costs about 0.5 µs on the leader and 2 on the follower, and its reading 3. The rest is the follower's Pebble, its log write and the sockets.
