# Books that close

## The problem

Each leg of a transfer was dated by the clock of its own holder, at its own commit. With the lab's clocks stepped to three midnights under 550 transfers a second, the accounts' closing balances missed their true total by 1,594, 400 and 1,861 cents.
No call gave a balance at a date, days were in UTC, and imported history was dated by its import.

A statement of a finished day must still never change, so statements keep the dates of commit. Each entry gains a second date.

## Who chooses the date

| Option | Verdict |
|---|---|
| The node that drives the transfer | It must know the zone and the closed day, and a Go program with the right to keys drives its own. Near midnight a retry at another node builds another transaction, and a close turns away calls that gave no date |
| The day of the commit timestamp | It is shared already. But timestamps never go back, so clocks that were once a year ahead would misdate two years of entries |
| **Each leg votes for a day, and all commit with the latest** | It is one more integer beside the vote's time, so whoever finishes the transaction finds the same day. A leg votes for an open day, and the latest of those is open in every account |

## How a holder learns that a day is closed

| Option | Verdict |
|---|---|
| Each node caches the books, and a close waits for every node's acknowledgement | One dead node stops every close. A node that returns must not serve until it has read the books, which ties user ranges to another range |
| A backdated call takes a share of the books' key in its transaction, and others are bounded by timestamps | Safe, but an import of history goes through one key in one region, and the zone still needs the cache |
| A key in each account | Nine million writes for a close, and a new account has none |
| **A copy in each range's replicated state** | One entry for each range. A successor, a snapshot and both halves of a split have it, with no clock or lease involved. A post pays no lookup |

The copy is not among the keys, so a backup has only the record, `_ledger/{books}`. A restore spreads that before it lets clients in, and so does a node after `recover` or after the record has been put back.
At first that did nothing while the record was lost, so a range that started empty and had only its accounts restored took entries for closed days. Ranges now answer with their own terms, and the latest go round once more.
They go into the record too, or the next close would spread its earlier settings and end strict books. A setting that is given always gets a new revision, since ranges that are ahead of the record ignored it.
That took some seconds, in which a rebuilt range whose source had missed a close took entries for the closed day. So `recover` now reads the terms of every copy that it finds, and each rebuilt range starts with the latest. The spreading remains for the record, and for terms that only the record has.
A merge of two ranges must keep the later of their copies.

A close stores its day, gives it to every range, and then waits for a new feed's first mark. A transfer of a closed day has had all its votes before the last of those entries, so it commits below the mark. The record then says that the day is final.

`period-closed` needs no record in the account, since a closed day never opens. A leg's vote waits for any earlier copy of it, because both would write one ID. A lost leg is posted on its transfer's date even if that is closed, as the closed total had it.

## Sums by day

A post writes three keys, and storing them is half of its cost. A fourth for its day's sum would have cost about a sixth more, by that count.

So the latest day has no sum: it is what the balance has beyond the earlier days. Only an account's first entry of a day, and a backdated entry, write two more keys.
A post must still know the account's running day without a lookup, and the head has no spare field, since every batch names how many it has. Its `LATEST` was read only to date entries of release 0.2. It now holds 10^15 plus the day, as does an entry's.

That number is above every time on purpose. A leg of 0.4 that voted before the upgrade became final raises `LATEST` to its clock, which leaves this alone, and copies it into its entry. The sums then agree with that entry too.

## Programs built with 0.4

Their batches would count on whichever day the account last had, closed or not. The store could date a plain post for them, but not the legs of a transfer alike, and their `Reconcile` would still refuse the entry.
So a holder refuses the add by which a batch makes an entry or places a hold, once the upgrade is final, or as soon as its range has the books' terms. A rebuilt program that has not heard of the upgrade yet, or whose wrapper hides that, takes the refusal as the news and sends the call again as a typed one.

## Transfers of 0.4

Their legs have only the dates of their own commits, so one that was made at midnight can be in a day's total in part. A leg has its transfer's name, but not the other accounts.

| Option | Verdict |
|---|---|
| The trial balance pairs the legs near midnight by name | It would no longer be the sum of the accounts' balances at that date, and a prefix has only some of the legs. Nothing bounds how far apart two clocks were, so it would read all later entries |
| A pass over all history gives each leg an effective date | It rewrites entries that fingerprints cover, and that may be archived or in a bucket |
| `close-period` refuses a day that does not add up | Plain posts also leave a total, and the operator could never close that day |
| **The trial balance counts the accounts that have such entries after its day, and warns** | It needs no further read. With none, every old transfer is whole |

The warning comes for any day before the upgrade, whether or not a transfer was split, since only the pairing could tell.

## Floors, freezes and strict books

A certificate for the ledger alone could post 1,000,000.00 from nowhere, or hold 999,999.99 in an empty account by leaving its floor out.

Strictness is one more of the range's terms. A floor and a freeze share one key, which only a debit looks up. A flag in the head would save that lookup, but an account from 0.4 has no room for one until its first dated entry.
The key is changed by a write that overtakes no leg, so a leg need not lock it, and no debit commits after `freeze` has returned. The price is that new legs of that account wait for one round trip.

A freeze names its turn, which is one more than the count that its caller has read. A node that was paused with an old `unfreeze` then cannot undo a later freeze. Floors need no count, since `open` only raises them.
Lowering one needs the right to keys. Otherwise the caller that a floor binds could remove it first.

## What it costs

These are the nodes' µs of CPU for each call, from `test/bench/batches` on five nodes of a quiet 32-core machine, in five alternating runs. Floors and freezes came later, and their lookup for each debit was not measured.

| | Before | With dates | Medians |
|---|---|---|---|
| A post | 153, 101, 95, 98, 100 | 105, 102, 100, 101, 96 | 100.4 and 100.7 |
| In batches | 112, 87, 86, 85, 88 | 91, 88, 93, 94, 81 | 87.1 and 90.5 |
| A transfer | 620, 576, 601, 583, 547 | 594, 601, 568, 604, 583 | 583 and 594 |

Each difference is within the runs' spread, so these do not show that a post in a batch costs under 3% more.

A trial balance took a read for each account, which was 9.5 s for 90,000. A holder now skips from head to head through its range, and returns a total for each currency, with each account's count of entries for the cut.
A closed day needs no cut, so it reads no later entries from the feed either.

| 900,000 accounts in 12,000 ranges, on six nodes that share four busy cores | Seconds | The nodes' CPU, s |
|---|---|---|
| A trial balance | 9.3, 8.9, 8.9, 13.8 | 19.5, 15.2, 14.3, 33.3 |
| At the day before the running one | 10.9, 9.5, 9.9 | 21.9, 20.0, 20.4 |
| Closing a period | 5.9, 7.0, 7.3 | 8.2, 10.2, 12.4 |

That is from `test/bench/books`, with two entries in each account, all in memory, and no payments meanwhile. Half of the CPU is the scan, and half of that is Pebble's seeks. On full stores each account will cost a read of the disk.
One try with nine million accounts in 120,000 ranges on one machine gave no figure, since it was stopped after 160 s of filling.

## The checks

`closemodel` searches every order of two transfers, a split, late terms and a close, with each clock on either side of midnight. It finds nothing wrong with all the rules, and a short history without each of eight.

`TestTwentyMidnightsUnderTransfersKillsAndSkewEachTotalZeroForGood` steps six nodes to twenty midnights in Berlin, with half of them 250 ms ahead, and kills one at every other. With each leg dated by its own clock it fails at the first midnight, by 280. It passes if a close waits for no mark, since that window is short, so a unit test has that rule. `verify` closes days under the same callers, and checks them again in restored clusters.
