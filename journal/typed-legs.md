# Transfers as typed legs

## The problem

After [posts moved to the holder](ledger-at-the-holder.md), a transfer was still a transaction whose parts were programs of some twenty general operations. It cost five replicas about 640 µs, or eight posts.
A capture read every account first, and took one more write to delete its hold. At full size the fee accounts of `marketplace` failed 6% of the requests. No rule of an account could bind a leg either, since the caller wrote the program.

## The shape

The two-phase commit is unchanged. A part may now be one `LegOp`.

- **The vote judges, and the commit only writes.** A general part runs twice and must succeed twice. A leg is judged once, by the function that judges a post, and its record keeps what that found: the floor, the hold and a day.
  So a new rule needs no thought about commits, and a purge of IDs no longer waits for open legs.
- **A leg's outline is a general batch that is never run.** It has the few tests, adds and puts that others must not disturb. Escrow, the queue, wounds and overtaking therefore needed no new code, and a leg of 0.4 that is open when the upgrade is finalized sits beside typed ones.
  The outline is built only when a second write comes to the group.
- **Votes carry a day**, and all the legs commit with the latest, as they do with the time.
- **Legs in one range were posted by one entry**, until we found that [a recovery could post one of them alone](the-last-leg.md#why-it-was-taken-out).
- **A leg's record is deleted by the next prepare for its range**, or after half a second with the range's others.

## What each change gained

Five nodes shared three cores of a 32-core AMD EPYC, with 120 ranges, files in memory, no delay, 16 bytes of data and 1,024 callers. The builds ran side by side, on other cores in each of three runs, so the machine was full.
The figures are the nodes' µs for each payment. Other work landed between the builds, which the posts show.

| Build | A post | A transfer | A hold and a capture with a fee | The same, just after | The caller, for a transfer |
|---|---|---|---|---|---|
| Before | 152, 99, 84 | 1,087, 840, 890 | 1,760, 1,678, 1,720 | 2,117, 2,210, 2,054 | 104 to 114 |
| Typed legs | 148, 92, 95 | 968, 645, 580 | 1,300, 1,272, 1,193 | 1,245, 1,524, 1,393 | 73 to 76 |
| Forgetting in passing | 149, 97, 92 | 686, 559, 520 | 1,227, 1,085, 1,256 | 1,176, 1,480, 1,261 | 71 to 76 |
| A first hold in one write, and a leaner caller | 155, 98, 84 | 715, 558, 489 | 1,050, 1,035, 961 | 1,142, 1,595, 1,578 | 58 to 69 |
| Outlines on demand, and fewer allocations | 157, 98, 96 | 659, 523, 591 | 1,008, 977, 953 | 1,190, 1,637, 1,261 | 62 to 66 |
| That, with each call sent whole | 144, 100, 94 | 1,082, 545, 607 | | | 46 to 55 |
| That, with all accounts in one range | | 343, 226, 244 | | | 40 to 44 |

A transfer costs 0.61 to 0.66 of what it did. The last change is within the noise. It took the outline's 3% out of the profile.

**The targets of 200 µs, and of 50 in batches, are missed, and this protocol cannot meet them.** A transfer between ranges is four entries, five requests and 14 changes of keys. A post is one, one and three.
At a post's cost for each of those, that is about 4.5 posts, and we measure 4.2 to 6.2. A batch of transfers is so many single ones. These are the shares of the profile:

| Storing and flushing | Evaluating | The loop, the log and the history | The driver, routing and sockets | Collecting garbage, and the rest |
|---|---|---|---|---|
| 31% | 20% | 20% | 21% | 8% |

## One entry for the legs of a range

This has since been [taken out](the-last-leg.md#why-it-was-taken-out).

The first version was an ordinary write with all the legs, under a request ID derived from the transaction's. It had two faults.

- The derived ID flipped the nonce's last bit. Nonces are counters, so it took the next request's, as the simulation and the benchmark showed at once.
- A request had two outcomes. One attempt could post the legs and lose its answer, while a retry at a driver with other routes went through the votes, was refused, and reported no effect.

It is now a step, which takes the place of the first part's vote. That vote is a no, so any other driver aborts, and it has the results, so that driver's caller still gets its receipts. Each leg passes the same test as a prepare.
That deleted the first version's own check against open parts.

`TestModelOfLegs` runs the real rules and drivers, each driver with its own idea of the ranges, through splits and lost or repeated steps. It catches all eight bugs that are planted for it.
It has no recovery and no ageing of IDs, which the older model covers for general parts only.

## Designs that lost

| Design | Why |
|---|---|
| Answer after the votes, in one round trip | A receipt has a number and a balance, so a vote would have to fix them, and reads would have to wait for it. By Zipf's law at 400,000 `marketplace` requests a second, only 31% of transfers would find both accounts quiet enough, and 6% of balances would wait for a commit. `node confirm` could also abort an acknowledged transfer. Not built |
| Post the debit first, and the credits with no vote | It takes two entries and not four. But a credit can be refused, for its ID or a closed account, and a feed's mark could fall between the legs. Not built |
| Decide at the first leg, once the others have voted | Three entries, and three round trips. Not built |
| Store no request ID at a leg's commit, since the leg's own ID has a record | Tried without the rest that it needs: 713, 485 and 484 µs, against 659, 523 and 591. In two runs of three some callers lost their receipts with no fault, probably because a holder had finished and forgotten the transaction first. The record would have to answer inquiries too |
| A summary of open legs in package `account`, in place of outlines | Outlines and the crowd are about a third of the time that a busy account's pipeline spends on a leg. It would be a second escrow. Not built |

## One account

Five nodes with eight threads each shared 26 cores, with the lab's round trips and 100 bytes of data. All accounts were in east, which has two of the nodes. The builds alternated, and every run checked all balances.
The old one had 2,500 callers for 6 s, and the new one 3,000 for 20 s, or 12 with captures.

| | Thousands a second | In the first two seconds | p99, ms | The most entries in the key group |
|---|---|---|---|---|
| Transfers to one account: before | 8.4, 8.8, 8.7 | 7.8 to 9.0 | 3,025, 3,125, 2,987 | |
| Now | 13.5, 14.3, 13.9 | 19.2 to 20.2 | 492, 455, 456 | 96,000 |
| Holds in one account, each with its capture: before | 1.8, 1.7, 1.9 | 1.3 to 2.2 | 8,843, 8,728, 8,774 | |
| Now | 7.2, 6.8, 6.6 | 9.1 to 10.1 | 790, 906, 754 | 45,000 |

**The target of 20,000 is met only until archiving begins, and never for captures.** With twelve cores and no splits for load, the rates were 11.7 to 12.1 and 5.7 to 6.2 thousand.
The limit is probably the account's pipeline, which is one goroutine and also takes archiving's deletes. A third of all evaluating is lookups. `BenchmarkALegOfABusyAccount` times that goroutine.
The next steps would be to write an entry's key without looking it up, to purge IDs without a lookup for each, and the summary above.

Three costs grew with the rate, and were taken out. Each new hold searched the range's writes in flight for expired holds, which was 27% of the holder. Each read went through the resolutions that had yet to apply, and each resolution moved the other open parts.
A driver may now await 2,048 votes from one group, and not 256, and a group may have 8,192 open parts.

On four busy cores, 1,600 callers made 2,900 captures a second on one account through JSON, where [1,300 had been measured](hot-accounts.md). An account near its floor had a median of 180 ms, against 139 far from it.

## Failing over

Fifty callers of each kind paid among accounts in east, on five nodes, and one of east's two was paused. These are the worst waits in ms, from three runs on a busy machine.

| | Usually | Worst |
|---|---|---|
| A post | 40 | 217, 226, 215 |
| A transfer | 84 | 276, 283, 389 |
| A hold and its capture, with a fee | 127 | 306, 316, 420 |

So the failure adds about as much to each, except in the third run. A capture no longer reads first, which had cost it 100 ms more. `idle-drivers-locks` stays: an idle node has promises of a second, which a post waits for too.

`marketplace` ran at 2,000 requests a second on six nodes, through three kills, a power cut and a pause. No request failed, the worst wait was 554 ms, and 40,637 legs added up to zero.

## The callers' copy of the rules stays

`FuzzTheHolderAnswersAndStoresAsTheGeneralBatchDoes` now compares transfers and captures in both accounts. It found one difference: a leg that both breaks its floor and overflows has always been told the latter, and a post the former.

We had planned to delete the general programs. But until an upgrade is final, any node may go back to 0.4 and have to commit an open leg, so the leg's program must stay, and it contains most of a post's.
Deleting the rest would take a fallback to 0.4's gRPC service, which is about as long and cannot tell a retry from a repeat. Holders refuse the programs once the upgrade is final, so no new rule is ever written twice.
The files `ledger/*_general.go` go with the rolling upgrade from 0.4.

We looked again for what could go sooner, and found nothing whose loss a user would not notice during an upgrade:

| What stays | Lines | Why |
|---|---|---|
| `settlement_general.go` | 160 | A node that has gone back to 0.4 must be able to commit an open leg |
| `post_general.go` | 260 | A holder of 0.4 knows only general operations, and a leg's program is built from a post's |
| `postall_general.go` | 360 | One post at a time would be 30 a second for an account, where 0.4 sends 600 in each round trip |

So they were only moved to files of their own. Without those, package `ledger` fails to compile at five calls, each in a branch for a cluster whose upgrade is not final.

A Go program with the right to keys still builds its own legs. Sending the call whole costs the nodes about 9% of the profile, and the holders judge the legs either way.

## Two gaps of posts with no request ID

Both were found by reading, and `ledgerapi/retry_test.go` reproduced them.

- **A retry said `Repeat`** if its record had been archived meanwhile. The archive now keeps the writer, and a caller that meets an obstacle learns its own. After a restore the range refuses the old ID.
- **A late copy applied again** after the account had been erased. A write that deletes a head now raises its range's mark, as a restore does. Another write to that range whose ID is older takes a new one, or has an unknown outcome if it has an unanswered attempt and no record.
  A marker for just the one group would spare those, at the price of a lookup for every post. The mark compares the ID's time with the holder's clock, so a caller whose clock is ahead is covered that much later.

## Where each step is

| Step | Where |
|---|---|
| Each leg's holder judges it by a post's rules, and logs a vote with the *terms* that it found: the floor, the hold and a day. | `account/leg.go`, `txn/prepare.go` |
| Until the leg is resolved, its *outline* keeps other writes from using its ID or its hold, and escrows its amount. | `account/outline.go`, `txn/footprint.go` |
| The commit names the leg, and has the latest of the days. The holder posts it without judging it again. | `txn/step.go` |
| The driver's next step for that range also deletes the leg's record. | `transact/forget.go` |

Holders leave a slow transfer to its driver while that is at work. If it fails, the caller's retry builds the same transaction elsewhere, from the call's request ID, and finishes it.
