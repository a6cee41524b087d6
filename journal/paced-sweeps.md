# Archiving at an even pace, by bytes

## The problem

A sweep kept 600 KB in flight, and eight times as much once 20,000 entries waited. Entries of 25 KiB never get that many, so a sweeper in another
region let 175 posts a second take the group past 150 MiB. It also worked in bursts, with reads of 4 MB, and cost the holder a fifth of its CPU or more.

## What changed

| Change | Why |
|---|---|
| Writes of at most 24 KiB, evenly spaced, at 8 MiB a second and twice that for each further 8 MiB in the group | The head's count of bytes is the backlog, whatever the entries' size. A limit on writes in flight is a different rate at each distance |
| Pages of 128 KiB, and larger only if reads are slow | A large page is a long request on the holder |
| Entries are copied while the last ones are deleted, and while the IDs move | Before, each page waited for four round trips, and all of them for the IDs' dozen |
| Scans start at the oldest live entry | They stepped over every entry that had lately been deleted |

With the first two and the overlap of deletes, those 175 posts a second took the group to 24 MiB, which is where sweeps begin. But in one run at a load average of about 150,
`TestABusyMerchantsGroupStaysSmallThroughFaults` saw 90 MB. The entries were still waiting for the IDs, and the first sweep began too gently. Both were
then changed, and three runs on quiet cores saw 9 to 29 MB. `TestADistantSweepKeepsUpWithLargeEntries` posts 10 MB a second on a simulated clock, and the old code passes 64 MB after 7 s of it.

## The holder's CPU

The rig is that of [the lists](busy-lists.md), with four threads. The holder is alone in its region, so it holds the archive's ranges too. The machine's speed
changed by a quarter from one minute to the next, so two clusters ran side by side. Two of the same build still differ by about 4%.

| Change | Gain by itself |
|---|---|
| Shared reads for lists | Against the cache alone, scans fell from 103 to 41 ms of each second, and sending from 149 to 72 |
| A hash table, and no B-tree, for the writes in flight | Adding and forgetting them fell from 56 ms to 28 |
| A post's read of the archive goes through the filters | Not separated from the noise. Pebble's `Get` fell from 62 ms to 23, and the filters took 26 |
| Chunks for peers are used again | Allocations fell by a third. CPU did not change: 47.4 µs a request against 45.7 |
| [Compactions at low priority](attempts/low-priority-compactions.patch) | None: a balance's p99 was 87 ms against 75. Not kept |
| No archiving at all | 0.98 core against 1.32 |

**Archiving is not nearly free.** Its third of a core has no large part. Each post reads the archive first, and each entry and ID is evaluated,
logged, sent to four followers, applied and compacted a second time. Only a format that copies no entry would remove most of that, and release 0.2's package could not read it.

## Together

These are three alternating runs of 12 s, after 11 s of load, with three clusters side by side on a 32-core virtual machine whose host withheld up to a fifth of the holder's cores.
"After" also has the driver and the client's window, and is too short for huge pages. No answer was wrong.

| Holder's cores, and clients | | Cores used | p99 of balances, ms | Of lists | Of posts | Failed |
|---|---|---|---|---|---|---|
| 2, 1 | Before | 1.63, 1.77, 1.80 | 58, 161, 106 | 60, 486, 201 | 284, 1,512, 866 | 0 |
| | After | 1.48, 1.55, 1.48 | 72, 53, 32 | 74, 57, 36 | 368, 245, 327 | 0 |
| 4, 1 | Before | 1.74, 2.02, 2.04 | 26, 32, 26 | 29, 34, 28 | 252, 302, 287 | 0 |
| | After | 1.64, 1.70, 1.68 | 33, 22, 19 | 37, 27, 25 | 260, 302, 323 | 0 |
| 2, 48 | Before | 1.90, 1.86, 1.91 | 3,352, 2,537, 1,527 | 7,356, 8,626, 4,990 | 3,352, 2,274, 1,939 | 140, 1, 0 |
| | After | 1.87, 1.90, 1.91 | 501, 472, 376 | 511, 482, 379 | 901, 1,215, 808 | 0 |

**The target of one core inside the p99 budgets is missed.** Every run had a lease acquired, and the one that was looked into had a split. The archive's newest entries sort just before its
IDs, so while those are few, each split gives them to a new range, and posts probably wait for its first lease. Giving a new range its parent's lease is the next thing to try for posts.

Not built: keeping a lookup's iterator from one request to the next, which the profile puts at 3% at most; and sharing reads of the
balance as lists do, which would help only a merchant with few clients, and would add a wait to the call with the tightest budget.
