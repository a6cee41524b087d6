# The trial balance

## The problem

Of 335 sums of all balances that were taken during transfers, 302 were not zero, because each account was read at its own moment. The store keeps no old versions to read instead.

## The method

Take a mark of the [feed](change-feed.md), and read every account's head. Then follow the feed from that mark, and subtract each entry that committed after it and that its head already had.
The reads must start after the mark, and a mark must mean that [reads see what it covers](closed-timestamps.md).

Following the feed during the reads would finish sooner, but would have to keep every entry of an account that has yet to be read. Replaying it afterwards needs only 16 bytes for each account,
for its number, its currency and its last entry. The totals are big integers, since two balances can already overflow 64 bits.

## Speed

Once the upgrade from 0.4 is final, [holders add up their own ranges](books-that-close.md#what-it-costs), and what follows is used only until then.

Each read is a scan of five keys, which finds the next account, its head and its currency, and the next one skips the rest of that account. A reader hands half of its span to a new one, until there are 512.

**A wrong guess:** I divided spans by the merchant's number within its region. The workload's accounts each have a region of their own, so nothing was divided, and 90,000 accounts had not been added up after nine minutes.
Divided by the first number in the key, they took 11.8 s, on five nodes with TLS and round trips of 30, 75 and 45 ms, on a busy machine.

At that rate nine million accounts would take 20 minutes, where the aim was two. One read for each account is the limit. A scan that returns only the heads of many groups, and skips their archives, would remove it, and was not built.

## Ranges with few accounts

On nine nodes with 1,200 empty ranges, `ledger trial-balance` and `ledger reconcile --all` each took 49 s. Release 0.2 has neither command.

**A wrong guess** was that idle holders made each read wait. But a plain `scan` of the same ranges, which goes straight to the holders with no added delay, took 3.0 s on both 0.2 and 0.3.
The time was in the round trips from the node that ran the command: 400 ranges at 30 ms and 400 at 75 ms make 42 s. The client's `Scan` goes from range to range until its page is full,
so the trial balance never got a chance to divide its span. The list of accounts made all its reads one after another, on full ranges too.

Both now read one range at a time. The list must stay in order, so it cannot halve the whole span as the trial balance does. It measures how many merchants' numbers its last eight reads passed,
and reads up to 64 parts of half that size ahead of its caller. The number of parts grows with the reads made so far, so a short page wastes little.

| Nine nodes on twelve cores | Before | After |
|---|---|---|
| A trial balance of 1,200 empty ranges | 49.1 s | 3.2, 2.5 and 2.5 s |
| `reconcile --all` of the same | 48.8 s | 3.5, 3.4 and 3.4 s |
| A trial balance of 90,000 accounts with five entries each | 10.2 and 9.5 s | 9.6 and 9.5 s |

So full ranges gain nothing, and nine million accounts would still take about 16 minutes. With `censusReaders` at 4,096, the 90,000 took 5.0 and 4.2 s. That was not kept,
because it still misses the aim, and what it costs the payments on the same nodes was not measured.
