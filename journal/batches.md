# Batches, whole-ledger jobs, and archiving at 50,000 posts a second

Unless stated, figures are from labs with the default round trips and files in memory, whose nodes and caller shared four cores of a busy AMD EPYC virtual machine.

## The problem

No call named more than one account. A balance cost the nodes five times as much through gRPC as through the Go client, and nine times through JSON.
`import` and `reconcile --all` worked on 32 accounts at once, with several round trips each, and so did about 110 a second.

## A batch is its calls

`Batch` runs each call through the method that would take it alone, with the same check of rights. Only posts to one account are gathered. So a rule that is added to a call binds in a batch too.

The hard part is a range that is down.

| Option | Verdict |
|---|---|
| Start all 10,000 calls at once | Transactions would wait for seconds behind each other, and be aborted as overdue |
| A fixed pool of workers | The stuck calls take every worker |
| A worker for each run of keys | A transfer's second leg can be anywhere |
| **Shifts of 1,024 workers. A new shift begins every 500 ms, or sooner under a short deadline** | Chosen, and the only one built |

A unary call must also answer before its caller gives up, or the healthy calls' answers are lost with it. So its calls get a little less than the caller's time. A stream sends answers singly and needs no such margin.

These are the nodes' µs for each call, in three runs of `test/bench/batches` on five nodes with 120 ranges, 10,000 accounts and batches of 2,000. The cores were full.

| | Go | Go, batch | gRPC | gRPC, batch | Stream | JSON | JSON, batch |
|---|---|---|---|---|---|---|---|
| Balance | 11, 15, 14 | 11, 14, 14 | 57, 69, 68 | 25, 31, 27 | 23, 32, 30 | 117, 141, 125 | 36, 43, 39 |
| Post | 117, 127, 116 | 97, 93, 95 | 203, 218, 221 | 103, 113, 112 | 129, 133, 135 | 256, 265, 266 | 131, 127, 129 |
| Transfer between ranges | 653, 696, 720 | 537, 511, 551 | 985, 904, 897 | 642, 596, 644 | 944, 777, 978 | 886, 966, 932 | 879, 936, 769 |

In batches of 10, a balance took 45 µs through gRPC and 70 through JSON. Batches of 10,000 cost about what those of 2,000 do.

**A balance is within three times the Go client's, except for JSON in one run of three. The aims of 25 µs for a post and 50 for a transfer are missed by four and ten times.**
A batch removes the cost of the interface, and the rest is the store's. In a profile of posts, storing three keys on five replicas took 26%, flushes and compactions 15%, evaluating 15%, the loop 14% and a new lab's first scrub 12%.
One log entry for all of a range's posts was not built. It could save only a part of the loop and of the evaluation, and needs its own rights, request IDs and obstacles. The aim needs fewer keys for each post.

One later profile of transfers in batches, at 594 µs each on busy cores, had evaluating their steps at 19%, flushes and compactions at 16%, applying at 14% and the loop at 14%. Starting the transactions took 4%.
Applying, flushing and compacting are therefore 30% of a transfer, or about 100 of the 340 µs of a quiet machine. **That alone is twice the aim, so no batching reaches it while a leg stores its present keys and records on five replicas.** The lab had just run another benchmark, whose compactions may be in that share.

**A bug on the way.** A node that made many posts for a caller returned only the first error. A batch then gave `invalid` to the posts before one with a future date, though they had been posted. The node now returns their answers first.
What is left is slow and not wrong: each post that is refused for a reason of its own, such as a frozen account, costs that account's later posts two more round trips.

## Whole-ledger jobs

`import` only had to send batches. It makes a call that fails in a batch again alone, which also serves a node of 0.4.

`reconcile --all` had three costs: the listing, about six reads for each account, and the search for lost legs.

| Option | Verdict |
|---|---|
| Send each account's check to its holder | The router copies a call that takes over a second, and a large account takes minutes. It also needs the upgrade to be final |
| **Scan 256 KiB of a range, and run the usual checks on that copy** | A scan is one instant, so no rule is written twice. It works against 0.4 |

The copy fails any request that writes or leaves the key group. An account that fails there for any reason, or does not fit, is checked by itself as before. The listing now divides its span at the starts of ranges, which the routes give for nothing.
The search for lost legs must wait for legs that have yet to be applied. A scan that waited would hold up all of the range's transfers, so each head is read once more, and a copy counts only if its head is unchanged.

| A second, through a node in the east | Before | After |
|---|---|---|
| Import, 1,500 accounts in 900 ranges | 118 | 3,286, 4,223, 4,424 |
| Reconcile, the same | 83 to 111 | 1,371, 1,421, 1,451 |
| Import, 90,000 accounts in 1,200 ranges; 150,000 in few | | 9,248; 10,452 |
| Reconcile, the same | | 12,943; 8,550 |
| That without the search for lost legs | | 27,739; 21,989 |
| A statement of 40,000 entries in the west | 1,250 | 9,966, 9,778 |

The figures from before are 0.4's, on another day. The statement gained from [calls that go whole to the holder](ledger-at-the-holder.md), and nothing here changed it. Each of those accounts had one entry.
Nine million such would take under 20 minutes. **Accounts of over 256 KiB still go 32 at a time, and their entries cross regions.** The search for lost legs has no progress and cannot resume.

## Archiving

The wrong guess was that CPU kept one account from 50,000 posts a second. On 32 quiet cores the old build took them, but its key group kept growing. Rounds of IDs ran one after another, each with a pause of 1.2 s.

| Change | Effect |
|---|---|
| Up to eight rounds of 20,000 IDs overlap | It is safe, since any number of archivers may run at once |
| One read for each range of archived IDs, in place of one for each post | With the overlap, the CPU of the nodes and the caller together fell from 166 to 215 s to 151 to 158 s. The nodes' own did not change beyond the noise |
| A request of many posts waits for up to 2 s while 96 MiB have yet to leave | On full cores the group stayed at 235,000 to 300,000 entries, where it had passed 369,000 and was rising. That run's bound was 64 MiB |
| A pause of 0.3 s | Dropped. On full cores one run of two fell to 4,600 posts a second, probably because purges turned slow posts away |

In three alternating runs of 20 s at 50,000 a second, the group ended with 302,000 to 468,000 entries before, and 122,000 to 176,000 after. That build still had the short pause and the lower bound, which made posts wait 2 s in two runs.

**Over a minute the final build misses 50,000 a second.** These are three runs on 32 cores, with a write buffer of 512 MiB. Each account added up afterwards.

| Seconds of CPU that the host withheld | Posts a second | The worst 5 s | Most entries in the group | Worst wait |
|---|---|---|---|---|
| 1 | 49,000 | 39,000 | 382,000 | 2.0 s |
| 20 | 46,000 | 33,000 | 416,000 | 2.4 s |
| 70 | 41,000 | 18,000 | 461,000 | 4.1 s |

So the group is bounded, at about 130 MB, by making posts wait. The quietest run had under 240,000 entries for 45 s and then grew. What the sweep waits for then was not profiled. The splits of the archive's ranges, and deleting entries one part at a time, are the first suspects.

**Archiving is no cheaper.** A post to that account costs the nodes 90 to 150 µs, against about 40 with no archive. Each entry is six writes of a key on each replica: two to post, two to copy and two to delete.
Storing archived entries in blocks, and deleting them by one span, would save two of the six. That changes the format and what feeds see, and was not built. The IDs' two would remain.
