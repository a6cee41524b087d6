# Rebuilding a full node

## The problem

A full node has 427 GB. To be rebuilt in 30 minutes it must take in 240 MB/s. A node sent snapshots at a fixed 64 MB/s at most, and received them at any rate. So a node with few
peers could not be filled fast enough, and one with a dozen could be sent more than its disk can write.

## Method

    GOMAXPROCS=4 go run ./test/bench/fullsize changes --binary $PWD/lk --dir /tmp/full --ranges 39 --entries 780 --rate 20000

That runs six nodes with TLS and the default round trips, under 20,000 checked `day` requests a second. Ranges hold about 55 MB of ledger entries, and a node 1.6 to 2.5 GB, with a cache of 384 MiB.
The tables are dropped from the kernel's page cache twice a second. The six share one disk of a quiet 32-core AMD EPYC virtual machine. **Nothing was run with more data than that**, so the
times for a full node are extrapolated. The *steady rate* is that of the middle half of the data.

## Pacing

| Option | Verdict |
|---|---|
| A higher constant | Not built. No constant suits both a local SSD and a network disk of 125 MB/s |
| Pause while the node holds requests back, as senders already did | Kept, but by then requests have already suffered |
| **Follow the delay that queues add to a request, at both ends** | Chosen |

The delay is the largest of three: how much longer than usual the log's slowest sync took, what longer rounds add to a write, and the lag of the node's links. Every 100 ms the limit rises by a tenth
if it was used, or falls by a fifth if the delay was too long. A receiver holds its senders back by reading slowly, which also works when they run 0.2.

A delay may have another cause, such as a neighbour on the same disk. So the delay that is tolerated grows as the rate falls: 10 ms from 200 MB/s up, and 31 ms at 64 MB/s. The least rate is 8 MB/s. One
run on a host whose disk had all but stopped for other reasons took in only 0.9 GB in two minutes.

**The first version tolerated only 5 ms.** A trace on a shared disk showed the slowest sync over 5 ms late in about a third of the ticks, at any rate, which held the limit near 150 MB/s.

## Other changes

- **No flush for each snapshot.** An ingest must not become durable ahead of the commit that gave up its keys, so each waited for a flush. At four snapshots a second a new node would rewrite its base level, of up to 2 GiB,
  without pause. A snapshot of a range and keys that the store has not had since it was opened now needs no flush.
- **That left tiny tables.** Each snapshot brings three for the range's own records, and they now land in the last level, where nothing rewrites them. A test found 173 tables after 43 snapshots. `Tidy` merges them.
- **Several at once to a distant peer.** A peer gets one snapshot at a time until one has been quick, which meant under 2 s. A window of 4 MiB carries 55 MB/s at most over 75 ms, so a full range could hardly be quick. The limit now grows with the size.
- **Fewer answers.** The receiver answered each chunk of 32 KiB, and now does so ten times a second.

These were measured only together.

## Results

Each pair of rows is three alternating runs.

| | Steady rate, MB/s | From first snapshot to last, s | The new node's CPU, s | Worst wait, ms |
|---|---|---|---|---|
| Before | 164, 174, 198 | 15.3, 16.7, 18.4 | 30, 32, 34 | 219, 214, 201 |
| Tolerating 5 ms | 208, 214, 181 | 11.2, 11.5, 14.7 | 23, 25, 30 | 179, 173, 215 |
| Tolerating 5 ms, in a later series | 114, 208, 234 | 17.3, 10.7, 10.5 | 31, 23, 22 | 236, 217, 163 |
| **Tolerating 10 ms** | **327, 268, 331** | 8.1, 9.0, 9.2 | 20, 20, 22 | 158, 195, 217 |

**That is 21 to 27 minutes for a full node.** From first snapshot to last, the same runs averaged 228 to 239 MB/s.

The faster rebuild has a price. Over each whole run of the later series, which includes the node's kill, a balance's p99 rose from between 8 and 11 ms to between 10 and 15, and a post's from about 71 ms to 77.
Both are over their budgets in either case. An operator who prefers the slower rebuild can set `--snapshot-rate`.

| With the new node's disk capped, one run each, tolerating 5 ms | Rate, MB/s | Worst wait, ms |
|---|---|---|
| 125 MB/s, before | 108 | 223 |
| 125 MB/s, with up to 58 snapshots queued | 108 | 123 |
| 50 MB/s, five nodes on a busy machine | 44 | **742** |

In the last run ten posts waited over 400 ms, all at one moment, on the node that was being filled. The cause was not traced. Pebble holds up commits while an ingest syncs its manifest, so a node that serves
leases while it is filled is exposed to that. Keeping leases off it would cure this, but could keep a region's leases away from home for half an hour.

No request failed in any run on the quiet machine, no answer was wrong, and no move of a lease was called off. Growing from six nodes to eight took 21 s, for 87 snapshots of which up to 30 were queued at once. Its worst wait was 114 ms.

## CPU for each byte

These are from one profile of a rebuild of 940 MB on a busy machine, with almost no traffic. The floor is an estimate from the same profile: only the cipher, the hash and the kernel's work on files.

| ns for each byte | Measured | Floor |
|---|---|---|
| The receiver in all, with its ordinary work | 11 | 1.7 |
| Building tables | 2.4 | |
| Writing them | 1.9 | |
| Reading the stream: TLS, gRPC and checksums | 1.9 | |
| The sender and a second replica, each computing the range's checksum | 4.1 together | 1.2 |
| The sender, reading the range again and sending it | 3.4 | |

So 240 MB/s takes over two of the receiver's cores. A node with two will be held lower by its rounds. Sending finished blocks would only move a fifth of that to the sender, and was not built.

## Cold caches

A follower never reads its ranges, so after a node's failure its successors' caches are cold. In nineteen kills, with and without these changes, the worst wait was 98 to 515 ms. In one more, with them, it was **655 ms**, which was not traced.

The driver did wait on cold reads, until its watchdog replaced it after 2 to 3 ms. The engine now times its reads of tables. While about one in eight is slow it warns before each, and a new driver takes over at once.
Asking the kernel whether a block is cached would be exact, but would cost every store a system call for each miss. The first few cold reads after a warm spell still wait for the watchdog.
**No gain was shown:** in two series of three runs, a balance's p99 was 5.4 to 9.6 ms with the change and 6.4 to 13.3 ms without, apart from one run with the change in which the failover itself set it, at 61 ms. This machine's disk is quick, and a network disk was not tried.
