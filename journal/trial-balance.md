# The trial balance

## The problem

Of 335 sums of all balances that were taken during transfers, 302 were not zero, because each account was read at its own moment. The store keeps no old versions to read instead.

## The method

Take a mark of the [feed](change-feed.md), and read every account's head. Then follow the feed from that mark, and subtract each entry that committed after it and that its head already had.
The reads must start after the mark, and a mark must mean that [reads see what it covers](closed-timestamps.md).

Following the feed during the reads would finish sooner, but would have to keep every entry of an account that has yet to be read. Replaying it afterwards needs only 16 bytes for each account,
for its number, its currency and its last entry. The totals are big integers, since two balances can already overflow 64 bits.

## Speed

Each read is a scan of five keys, which finds the next account, its head and its currency, and the next one skips the rest of that account. A reader hands half of its span to a new one, until there are 512.

**A wrong guess:** I divided spans by the merchant's number within its region. The workload's accounts each have a region of their own, so nothing was divided, and 90,000 accounts had not been added up after nine minutes.
Divided by the first number in the key, they took 11.8 s, on five nodes with TLS and round trips of 30, 75 and 45 ms, on a busy machine.

At that rate nine million accounts would take 20 minutes, where the aim was two. One read for each account is the limit. A scan that returns only the heads of many groups, and skips their archives, would remove it, and was not built.
