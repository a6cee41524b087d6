# The last leg, and what a transfer costs

**The last leg was built, and then [taken out again](#why-it-was-taken-out)**, because a recovery could post it alone. The code is in [attempts/last-leg.patch](attempts/last-leg.patch).
The other sections describe the build that had it. The other changes in them remain.

## The problem

With [typed legs](typed-legs.md) a transfer cost five replicas about 500 µs, and no less in a batch. The targets were 200 and 50. One account took 13,500 transfers or 7,000 captures a second, against 20,000.

Unless stated, figures are from five nodes with 120 ranges, no delay and files in memory. They shared four cores with their caller, on a Xeon whose other cores were full, so one build's runs differ by up to a fifth.

## The count

This is a transfer of two legs in different ranges, beside two posts.

| | Two posts | Before, and again now | With a leg asked last |
|---|---|---|---|
| Entries, if records are forgotten in passing | 2 | 4 | 3 |
| If each range is too quiet for that | 2 | 6 | 4 |
| Requests, with the caller's | 2 | 5 to 7 | 4 to 5 |
| Changes to keys on each replica | 6 | 14 | 12 |
| Legs that are ever open | 0 | 2 | 1 |
| Commits in a row | 1 | 2 | 3 |
| Measured with 6,000 ranges, 2,048 callers and 100 bytes of data: entries | | 4.3 | 3.1 |
| Bytes between nodes | | 10.0 kB | 8.3 kB |
| Allocations on all nodes, with the lab's own | | 288 | 218 |

Of the 493 µs before, storing keys and flushing them took 30%, evaluating 23%, the loop, the log and the history 20%, and the driver, routing and sockets 19%. No function of ours had 2%.

**The floor.** A batched post took 76 µs, of which its three keys on five replicas took 33, and evaluating 12. So two legs cost 90 µs with no protocol at all, and 70 with the cheaper keys below.
**The targets of 50 µs for a batched transfer and 25 for a post are under that.** They need fewer keys for an entry, which is a change of the ledger's format.

## The wrong guess

We expected most from one entry for each range in each phase of a batch. So we tried the bounds first, with builds that are unsafe and only measure. These are µs for each call, in batches of 2,000, from two alternating runs.

| Trial | A post | A transfer |
|---|---|---|
| The build with the last leg | 59, 58 | 333, 373 |
| [One entry for a range's writes of each round](attempts/one-entry-for-a-round.patch), which was eight writes an entry | 49, 51 | 326, 364 |
| The first again | | 337, 363 |
| No request ID at a leg's commit | | 325, 316 |
| No request ID, no stored record, and one entry a round | | 230, 241 |

**An entry is cheap when its range is busy**, since frames, syncs and the engine's commits already gather entries. Sharing one gains a transfer 2% and a post 13%, and would need feeds to take an entry apart again. It was not adopted.
An entry is dear in a quiet range, and there it has nothing to share with. What helps there is to need fewer.

## The design

A leg that is asked only once all the others have voted yes decides the transfer by its own vote. So its holder judges and posts it in one entry. That leg is never open, and needs no outline, escrow or watching.
If there is one other leg, it is then the last to commit, and its record is deleted by the same entry.

Both look like schedules that the protocol already allowed: a vote that is followed at once by its commit, and a commit by its forgetting. So backups and adoption are unchanged. [Recovery is not](#a-recovery-can-revive-a-last-leg).

The price is a third commit in a row, or about 33 ms. The driver pays it in three cases:

| Case | The leg | Why |
|---|---|---|
| It awaits four votes from one account | That account's | The busy account takes one entry and not two, and a credit is never open there |
| Exactly one part is abroad | That one | Two near commits and a far one take no longer than two far ones. From east to west that is 186 ms against 240, by the round trips |
| It has 64 calls under way | The final one | This is a batch, or a node where CPU matters more. The mark was first 512, which a node at full size would reach only in overload |

A lone transfer within a region still takes two commits, and four to six entries.

**A trap.** Feeds take a change's commit time from the committed record, so the last commit logs that record and then its deletion. A continuous backup orders a part's changes by timestamp, and would have kept the record for ever.
The feed now reports only the deletion.

`TestModelOfLegs` now has clocks that differ by account, a midnight between accounts, references, and drivers that each choose their own last leg. It checks that every leg commits at the latest vote's time and day,
and that no record is forgotten below a commit. It catches the nine bugs that were planted for this.

## A recovery can revive a last leg

We first thought that recovery needed no change. But an ordinary commit is logged only once every vote has committed, and a last leg's is logged with its own vote. Suppose that its holder is cut off just then, the next holder votes no,
and the other legs abort. If `recover` later rebuilds the range from the first holder, it applies that entry, and the leg is posted. A plain yes would only have come back fenced.

`TestModelOfLegsWithARecovery` showed at its 65th seed that the ranges which were not rebuilt then posted a transfer whose caller had been told no.

| Option | Verdict |
|---|---|
| Log the vote and the commit apart again | It rules the case out, and gives up the whole gain. Chosen in the end |
| A recovery stops before a last leg that is not known to have committed | It would drop acknowledged writes that the survivors have, in nearly every recovery under load. Not built |
| Never follow a last leg in a rebuilt range | Most such legs are sound, so nearly every recovery would tear the transfers that were under way. Not built |
| **Follow it only once all the other parts are fenced, and if none was aborted** | Built first |

For that, the record notes that its vote decided, and after a recovery its answer says `revived`. A no counts toward settling only as the answer to a fence, and the time and day come from a part that has committed, since a revived vote may have others. The model has not needed those last two rules, which only a table of cases tests.
A refused transfer is reported only once its other legs have been aborted, which is one commit later. The model then passed 2,000 seeds, with 282 revived legs.

## Why it was taken out

If the other legs had been aborted, the rebuilt account still kept a leg of a transfer that did not happen, and an operator had to settle it. Release 0.4 promised better, and speed is no reason to promise less about money.
The model had missed this only because it did not judge the rebuilt account. It now does, and failed at its third seed with the last leg. Without it, 3,000 seeds pass, in which 1,603 recoveries bring back a deciding yes.

We looked once more for a design that keeps the single entry.

| Design | Why not |
|---|---|
| A recovery turns such an entry into a plain yes | An entry holds its effects, and every later one in the account builds on its balance and its number |
| The ledger reverses a revived leg by itself | The leg is still in the statement, its money may have been spent, and the reversal can break a floor |
| Only a credit is asked last | A credit can be refused too: by an inquiry, a used ID, a closed account or a closed day |
| The holder commits the leg itself once its yes has applied | That is safe, but saves only a request. The gain was in one entry for two, and in never being open |
| The other legs never abort on a last leg's no | They would stay open for ever |

These are three alternating runs of `test/bench/transfers -callers 2048 -for 6s`, on five nodes with 120 ranges and no delay. They shared four cores with the caller and with other work, so only the nodes' CPU means much.

| µs for each | c9f56fec, with the last leg | Without it |
|---|---|---|
| A transfer between any two accounts | 429, 436, 428 | 454, 484, 548 |
| A transfer to one account | 403, 380, 396 | 489, 469, 467 |

In return, no transfer takes three commits in a row, and a refusal no longer waits for the aborts. One rule stays from the first fix: after a recovery, the time and day come from a part that has committed.

**The single entry for a range's legs went too.** Those were [posted by one entry](typed-legs.md), which a recovery can bring back. That is normally whole, like a post. But the range may since have split between the accounts, and just one half
be rebuilt from a copy that missed the split. One leg then comes back. A repeat posts the others, unless the transfer has meanwhile been refused. This was found by reading, and has not been reproduced.

The entry had made such a transfer take one round trip and not two, and 226 to 343 µs against 545 to 1,082. Its code is in [attempts/legs-in-one-entry.patch](attempts/legs-in-one-entry.patch).
It could come back for accounts that no split can part, such as a merchant's in one key group. Or a split could wait until every replica that may have an earlier term's entries has caught up or been removed for good.
A recovery could also stop before such an entry when it uses only part of a copy, but that drops acknowledged writes, and every patch from another copy would have to stop there too.

## What each change gained

| Change | By itself |
|---|---|
| The last leg | 475 to 424 µs, and 459 to 442, in two pairs of runs. For a busy account, 499 to 406. Its pipeline spends 23 µs on a leg and not 42 |
| A radix sort of each commit's changes | A third of the time, in its benchmark. The sort had been 5 to 7% of all CPU, for posts too |
| Fetching the row cache's rows ahead, and no index for a commit that reads nothing | Rows went from 2.5 to 2.8% of a transfer to 0.8 to 1.7%. The index had been 1.3%. With the sort, a batched post went from 76 µs to 58 or 59, in runs that did not alternate |
| The commit uses the vote's lookups, records stay out of the pending changes, and those reuse their memory | A busy account's leg went from 23 to 17 µs, and an open one from 42 to 33 |
| Any step forgets in passing, and not only a prepare | Not measured |

## Before and after

These are three alternating runs of `test/bench/transfers` and `test/bench/batches`, on a quiet AMD EPYC with 32 cores. The nodes had four cores, and the caller others. Other work landed between the builds, archiving's among it.
The last two rows had all 32 cores, the default round trips, 5,000 callers and 100 bytes of data, for 10 s. The first benchmark checked every balance.

| | 1fd42def | 96f5af63 | Target |
|---|---|---|---|
| A transfer, with 2,048 callers, µs | 451, 347, 363 | 292, 329, 300 | 200 |
| That with 6,000 ranges | 416, 464, 477 | 430, 383, 337 | |
| A hold and its capture, with a fee | 877, 755, 748 | 716, 705, 733 | |
| A transfer in a batch | 565, 406, 416 | 336, 345, 343 | 50 |
| A post in a batch | 74, 73, 85 | 72, 83, 72 | 25 |
| Transfers to one account, thousands a second | 14.4, 13.8, 14.9 | 20.1, 22.1, 22.1 | 20, for a minute |
| Their worst wait, s | 2.5, 2.3, 1.6 | 0.55, 0.52, 0.53 | |
| Holds and captures in one account | 5.5, 5.2, 5.9 | 7.7, 8.3, 8.3 | 20 |
| Their worst wait, s | 8.2, 10.0, 6.2 | 1.4, 1.0, 1.0 | |

So a transfer is about a sixth cheaper, and a batch still gains nothing over as many single calls. **The gain for posts does not show on this machine.** One account meets its target for transfers, but was not run for a whole minute.
An earlier set of three, without the last two changes above, gave 287 to 326 µs against 329 to 482, and 18,400 to 20,000 transfers a second against 13,400 to 14,500.

On six nodes with 900 ranges and the default round trips, a transfer cost 4.9 posts, where the aim was 2.5. An account near its floor had a median of 142 ms, the same as far from it, and payouts from a float had a p99 of 0.48 s.

## Designs that lost

| Design | Why |
|---|---|
| A batch as one transaction, with one record for each range and a bit for each leg | It would cost about 150 µs, by estimate from the trials above. But a record that spans key groups must be taken apart for splits, backups and feeds, and one range that is down would hold up the whole batch unless each transfer kept its own poll. With 120,000 ranges, no two legs of a batch share a range. Not built |
| No request ID at a leg's commit | 8%. Once a leg is forgotten, a late inquiry would find nothing, and a driver could report a committed transfer as having had no effect |
| The account's own record of the ID answers inquiries | It would remove the committed record, the request ID and all forgetting: three entries and eight changes in any range. But IDs leave for the archive, and a backup would have to decide open legs from the accounts. This is the one to try next. Not built |
| Forget with the lease's next renewal | Most ranges would then always have records, which each new holder must load and finish. Not built |
| One round trip | A receipt has a number and a balance, which a vote cannot fix: see [typed legs](typed-legs.md#designs-that-lost). The last leg goes the other way, and spends a round trip to save CPU |

## What stands in the way

- **200 µs.** With no stored record, no request ID and shared entries, a transfer still cost 235 µs. The rest is spread over decoding, checking, routing and evaluating three steps.
- **20,000 captures a second.** One goroutine evaluates an account's holds, captures and archiving. A third of its time is lookups, about a dozen for each hold and capture, and then one for each key that archiving deletes.
