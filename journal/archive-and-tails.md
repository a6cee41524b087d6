# What a busy account waited for while it was archived

Figures are from a 32-core AMD EPYC virtual machine with the lab's round trips. Other clusters shared its disk, and some runs show their stalls.

## A busy merchant's posts

One merchant took 25,000 requests a second, on a holder that is alone in its region and 45 ms from the next. Posts had a median of 58 ms, and a p99 of about 240.

**The tail was splits.** Each post first reads its ID in the archive. The archived IDs sort just above the archived entries, which fill a range every 8 s. So the IDs
were in the right half of every split, and that half serves nothing for about 200 ms, until it has its first lease.

| Option | Verdict |
|---|---|
| Give the right half its parent's lease | Not built. A lease belongs to one term of one Raft group, so this needs a new argument for safety |
| Serve the right half's reads until the split applies | Unsafe: followers can apply it first, and elect another holder |
| Store the IDs below the entries | Release 0.2's package would not find them |
| **Before a busy range splits by size, cut off the keys that its sampled reads go to** | Once they are cut off, later splits hold up only the archiver |

In a run of 80 s without TLS, the posts' p99 was 85 ms. They waited 260 to 305 ms four times: at the first split by size, at the second, which cut the IDs off at `~i`, and at two
splits of the IDs by load. The three later splits that came alone cost no post over 150 ms. The first split probably missed the cut because its sample had one of the archiver's own reads of an entry.

| Holder on four cores, with TLS | Cores | p99 of balances, ms | Of posts |
|---|---|---|---|
| Before, seconds 30 to 45 | 1.40, 1.35, 1.34 | 12.6, 12.1, 9.1 | 238, 245, 224 |
| Alternating with those: that cut, [shared gets](shared-gets.md), and the feed's history | 1.25, 1.27, 1.36 | 140, 8.0, 12.6 | 576, 94, 262 |
| Later, with cheaper turns and lookups in the store, seconds 50 to 70 | 1.04 | 5.4 | 176 |

Another cluster's posts were slow in the first and third runs of the middle row too. Those windows probably include splits of the IDs.
**The target of one core is nearly met, and the posts' budget of 60 ms is not.** Their median alone is 58.

## Archiving's CPU

It is still not nearly free, and each entry still goes through the log twice. Deleting IDs took a full lookup for each, which was 3% of the holder. They now share one iterator, whose gain was not measured alone.
The same for runs of new keys was written and dropped unmeasured, once a lookup could ask the tables' filters directly.
A log entry that tells followers to copy keys was not built: the archive is in other ranges, and applying would have to read.

## A fee account's transfers

`BenchmarkFeeAccount` sent 2,500 transfers a second to nine nodes on ten cores. The first sweep begins after 33 s. The log of slow requests and the holder's profile suggested four causes.

1. The first sweep began at four times the usual pace, which is 16 times what this account needs. Its copies go to the account's own range, whose one evaluator is already half busy.
2. A lookup guessed whether a key exists by its length. IDs of five digits are as long as `currency`, so new ones were looked up without the filters. Such lookups took a fifth of the steps' time.
3. A purge waits for every open leg that knows an older round, and later prepares wait for the purge. Behind a backlog such legs keep coming, and one write to the account was parked for 1.7 s.
   A sweep now waits 1.2 s before it purges, and not 0.3 s. That makes this rare, and does not rule it out.
4. One late vote held a driver to eight transactions for the group. A vote that a later one has overtaken no longer counts. This was not shown to matter.

| | Worst wait from the first sweep on, in seconds, for each run |
|---|---|
| Before | 3.04, 1.27, 0.92, 2.44 |
| With 1 and 4 | 3.24, 0.26, 0.52, 6.39 |
| With all four, and the cheaper lookups | 0.29, and 0.36 in a run of 100 s |

No transfer failed in any run. The long one had a median of 93 ms and a p99 of 217. The wrong guess was that a gentler sweep would be enough.
