# Keeping the biggest merchant's group small

## The problem

A merchant is one key group, which cannot split, and may take 5,000 posts a second. `Archive` was a job that users had to
run. It made one replicated write for each entry and one for its ID, so it cost more than the posts and fell behind them.

## Options

Only the chosen ones were built. The others were compared on paper, and not raced.

| Question | Option | Verdict |
|---|---|---|
| Moving history | Split sealed spans off the group, so that nothing is copied | Nearly free for entries. But IDs are in no order of age and would still be copied, and splits, routing and batches all rely on a group being whole |
| | Pack entries into blocks, and IDs into buckets | Fewer keys to store, but an old `Lookup` would call a used ID unused |
| | The restore's `Import` | It sets revisions, so only a range that has never been written takes it |
| | **`put_many`: up to 1,024 keys of one range in one write** | The same keys and values, so no reader changes |
| Who starts it | The range's holder | It would also reach idle merchants. But the store would have to know the ledger, and would upgrade merchants under old programs |
| | Each client, on a timer | The work grows with the clients |
| | **The one post that takes `WRITTEN` past a step** | Its receipt has the number already, so it costs other posts nothing |
| Avoiding repeated work | A claim that lapses by the clock | Needs clocks, and says nothing of size |
| | **A claim that lapses after 8 MiB of posts** | A dead client costs at most two steps |

## Results

Five node processes with the lab's round trips, on a 32-core machine whose load average was about 50.

| Test | Result |
|---|---|
| `TestArchivingIsQuickAndCheap`, 700-byte entries | 12,400 to 15,200 entries a second in three runs. The nodes spent 174 to 208 µs on each, against 384 to 438 µs on its post |
| `TestABusyMerchantsGroupStaysSmallThroughFaults`, 5,000 posts a second for 23 s, with the holder paused and then killed | The group had 9 to 19 MB in four samples. No answer was wrong or failed |
| The same with sweeps turned off | It fails, with the group at 144 MB |

Those runs copied in writes of 256 KiB, before the admission controller. With it, one more run of the second test failed,
at a load average of about 100. A node logged that its disk made no progress, 55 requests timed out, and the group reached
117 MB. No answer was wrong. The cause was not established. But a busy node does put writes of 32 KiB or more behind
posts, so copies now go in writes of 24 KiB, with 192 in flight. One run of each test followed, at a load average of 50 to 70:

| Archiving | The nodes' CPU for each entry | The group under faults |
|---|---|---|
| 20,100 entries a second | 124 µs, against 322 µs for its post | 7 to 12 MB |

## Limits

Nothing slows posts when archiving falls behind. On an overloaded cluster the group can pass 64 MB until the load eases.

The aim was a quarter of a post's CPU, and the runs show a third to a half. Five replicas still write each entry again, and
write and delete each ID. No profile was taken. [An hour on separate machines](busiest-merchant.md) came later.
