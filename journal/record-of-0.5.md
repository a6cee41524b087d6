# The last record of 0.5, and an hour of `verify`

A model that wrote none of the product ran both checks on **e98ade3e**, the commit at which its code was frozen. **No acknowledged write was lost and no answer was wrong, except where a recovery says that it may lose writes.**
**The hour of `verify` did not reach its end.** In its 55th minute it drew faults that the cluster is right not to survive by itself. That is fixed in `verify`, but no full hour has been run since.

## The hour of `verify`

The command was `verify --duration 1h --ranges 150 --rate 800`, with seed 1196362000 and nine nodes on five cores. The machine's load average was up to 369. Splits took the cluster to over 700 ranges, and its directory to 7.9 GB.
It finished 146 rounds, in which each of the 35 kinds of fault came five to eight times.

| Promise | Verdict |
|---|---|
| No two nodes serve a range at once | It held, through 41,494 changes of a lease. |
| Histories are linearizable, and transactions are strictly serializable | They held, for 534,915 answers and 17,758 transactions. |
| Acknowledged writes survive, and refused ones never happen | They held, for 113,057 and 12,763 writes. |
| Transfers, holds, captures, refunds and closed days | They held, for 22,380 transfers, 9,341 holds and 209 days. |
| A system range has a lease in 3 s, and a user range in 10 s | They held. The worst times were 1.70 and 1.81 s with no traffic, and 2.44 and 2.49 s under load. |
| With a majority, requests are answered in 15 s | It held. The worst wait was 7.72 s. |
| Wrong clocks, damage, strangers, restores and crashes | They held, in 14 rounds, for 40 wrong bytes, 84 strangers and 5 restores. |
| 99% of leases are home in 60 s | It was **reported as broken**, in round 147. |
| Money is conserved, a feed is whole, and a continuous backup restores | They were **not tested**, since those checks come at the end. |

Round 147 was `power-loss [6], old-disk [8], split-crash [5]`. Node 8 came back on an old disk and joined as a new node. Node 6 lost power, and 0.7 s before it served again, so did node 5, because `split-crash` cuts the power half the time.
Every range on those three nodes then had two rebooted replicas and one that was gone for good. That is the limit `waits-after-a-reboot`, and a starved machine had no part in it.

We started the kept directory again. `status` said that 126 user ranges and one system range were waiting, and printed the right `node confirm`. Exactly 126 user ranges without a lease had all three nodes. After that command every range had a lease and five replicas within 30 s.
All 317,610 posts that `verify` had noted then read back with their receipts' numbers and balances, and none twice. `reconcile --all` passed, and the transfers of each currency added up to zero.

The confirmation also made four nodes save some 70 copies in `conflicts/`, and log that acknowledged writes may be in those files alone. All four had a `set-aside/` from an old disk, in three cases from an earlier round.
The two disks that we confirmed had not been restored, so the alarm should be false. We did not compare the files with the cluster.

`verify` now keeps `power-loss` and `split-crash` out of one round, and its schedule's test fails without that. Of 20,000 seeds, 640 had drawn both beside an empty or old disk within 160 rounds. For 33 it came within six rounds, so `TestVerify`, whose seed is random, could fail by chance.
With the fix, a run of 95 s with only those kinds of fault reached its end, and held every promise that it tested, the final checks too.

## The outside record

The program of the [last record](record-of-fenced-commits.md) gained these parts. They are kept as [a patch](attempts/outside-check-periods.patch) on top of that record's, and CI does not build them.

- **Bare majorities.** A region is cut off, and the other nodes are paused, frozen or isolated in turn for 80 to 300 ms, often during a move.
- **New clients.** Up to one call in twenty of the Go client dials a client of its own. Two runs had 7,500 ranges, so that routes came in pages.
- **Periods.** Transfers are backdated to the days that are just being closed, while their ranges split, merge and move. New accounts are opened and frozen meanwhile. Every balance of a closed day must equal the final entries.
- **Keys.** Nodes and backups are encrypted, and the nodes' key is changed every few seconds. At the end every file is searched for accounts' names.
- **Recoveries.** Three replicas of a range take transfers that the other two miss, and are lost. `recover` runs under traffic, splits and merges, and the lost nodes return, some with their disks. The books are read before and after every transfer is repeated.

There were 20 runs of 25 to 200 s and 18 recoveries, on five to nine nodes and three cores. Round trips were from 0 to 75 ms. Two runs used the eager build.
Three rolled between 0.4 and 0.5 and finalized under faults, three had retention, and three runs and three recoveries were encrypted. In six recoveries a survivor crashed around the command.

| What | Count |
|---|---|
| Reads of tickers that were answered, and adds that were not refused | 1,055,349 and 270,098 |
| Attempts of payments, with their reads | 254,141 |
| Attempts of calls about periods and freezes | 50,137 |
| Other attempts: the ledger, batches and transactions | 413,461 |
| Transfers around recoveries, each repeated once more | 75,557 |
| Faults in duels, hiccups of a bare majority, and other faults | 436, 366 and 401 |
| Moves, splits and merges that were asked for and confirmed | 2,583, 2,960 and 1,554 |
| New clients, and changes of the key | 4,816 and 47 |
| Judgements, under 160 rules | 10,103,923 |

| Promises | Verdict |
|---|---|
| Acknowledged writes survive, reads are never stale, a retry applies once, and a refusal has no effect | They held. |
| Transactions are whole and strictly serializable | They held. |
| First answers are final, transfers are whole, and floors, holds, reversals and references are kept | They held. Six holds were given a slightly early expiry, as below. |
| Trial balances, feeds and watches | They held, for 707 trial balances and 258,149 changes of feeds. |
| No balance of a closed day changes, and no debit follows a freeze | They held, for 12,370 reads of 289 closed days and 638 freezes. 559 attempts were under way as their day closed. |
| A restored backup is one instant | It held for three backups, of which one was encrypted. |
| Encrypted files hide names | None of 1,090 files showed one. Without a key, about two in five do. |
| After `recover`, other ranges agree and lose nothing, and repeats make the books whole | They held. The 97 rebuilt ranges lost 576 acknowledged transfers whole, and legs of 1,434 others. `TornTransfers` named exactly the latter, and no leg posted twice. |
| Leases return in 3 s and 10 s, requests are answered in 15 s, and marks trail by 6.5 s | They held in the two runs that had the cores to themselves. The worst times were 1.21, 1.39, 4.03 and 5.75 s. |
| 99% of leases are home in 60 s | It held at the end of all 20 runs. |

### What was flagged

| Flag | Cause |
|---|---|
| A hold's expiry was 221 ms early. | It was placed just as a frozen node woke. A node keeps the cluster's time as an offset from its monotonic clock, which the freeze had stopped, and corrects that on a tick. A run with freezes of over 2 s showed no error above 300 ms. The check allowed that much for other freezes, and now does for these. |
| Five holds' expiries were early, by 68 to 75 ms in the four that were read. | That is half of a region's one-sided delay of 150 ms, as [before](record-of-the-new-core.md). Clocks may differ by 250 ms. The check now allows 200 ms beside a region's fault. |
| A restored cluster could not be reached, a trial balance found its client closed, and a first recovery seemed to lose 19 transfers in ranges that it had spared. | These were the program's own bugs. It restored without TLS, closed a new client too soon, and did not parse the plan. That recovery is not counted above. |

### What the checks can see

| Planted | Result |
|---|---|
| 28 errors in a record of tickers, payments and periods, and 13 in a recovery's | All were caught. Four of the latter need a range that was spared, and two runs gave them none. |
| The first program's 93 errors | 92 were caught. The other needs a backed-up account with over 100 entries, and the short run had none. |
| A build that lifts its fence without waiting for the old holder | It gave 52 stale reads of tickers and 3 of accounts in 45 s. |
| A build that closes a period without waiting for a mark | **It was not caught**, in two runs with 59 closes. So this record says nothing about that wait. `TestADayIsNotCalledClosedUntilAMarkHasFollowedEveryRangesTerms` does fail on it. |

### What was not covered

- S3, continuous backups, rights, revocation and the audit log, confined placements, lost keys, and a client that was built with 0.4.
- Two histories of one range. Old disks met merges in one run, and lost nodes returned after recoveries, but nothing aimed a fork or a `node confirm` at a seal.
- Encrypting a cluster that already has data, a close or a freeze across a recovery, and the statements of a day that is over.
- Whether a request fails during an upgrade, since those runs also had faults.
- Scale. The ranges were small, and the disks were in memory.
