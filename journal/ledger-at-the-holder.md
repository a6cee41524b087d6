# The ledger at the holder

## The problem

In 0.4 the ledger ran in its callers. A post was a program of nine general operations in three nested batches, which the caller built and the holder decoded and interpreted. Each post also stored a request ID, as a fourth key on all five replicas.
On five nodes a post cost about three times TigerBeetle's CPU. A Go program needed the right to write an account's keys, so no rule of the books could bind it.

## The shape

There are three layers, and each rule is in one of them.

| Layer | Where it runs | What it decides |
|---|---|---|
| `rules/account` | In the holder's pipeline, on the key group, between other writes | Posts, batches of up to 1,024 of them, holds, balances and lists |
| Package `ledger` | In the holder's node or in the caller | Whatever takes several requests: the archive, expired holds, transfers, checks after a recovery |
| `ledger/delegate.go` | In the caller | Nothing. It encodes a call and decodes its answer |

A call is an operation in an ordinary request (`ledger_op.proto`), so routing, retries, windows, forwarding and failover needed no new code. It also passes through a caller's own wrapper of `client.Requester`.

`rules/account` never waits and never reads outside its group. Where it cannot decide, it writes nothing and names an obstacle. The layer above clears that and sends the post again, with an `Upkeep` that says what it has found.
Only a caller with the right to the keys may send an `Upkeep`, since a false one could have an archived ID paid twice.

The rules read an account's counters once and write them once, however many posts there are. They reach the range through four methods (`account.Group`), on the batch evaluator's overlay. So lost keys, the pacing of long writes and the test against open transfers apply as they do to any batch.

## What it gained

Five nodes shared three cores of a busy machine, with 120 ranges, files in memory, and entries of 16 bytes. 1,024 callers sent single calls, or 8 sent batches. The figures are µs of CPU for each operation, in three alternating runs.

| | 0.4: nodes | Now | Target | 0.4: caller | Now |
|---|---|---|---|---|---|
| A post | 126, 131, 136 | 96, 93, 96 | 80 | 39 to 44 | 24 to 26 |
| In batches of 500 | 65, 62, 65 | 39, 37, 41 | 25 | 15 | 2 |
| A balance | 11.9, 11.6, 12.8 | 13.1, 12.0, 12.7 | | 14 to 16 | 13 to 15 |
| A transfer, in other runs | 1,029 | 1,091, 1,108 | 200 | 112 | 106, 113 |

The later build also had the new Raft. With this change alone, single runs gave 134 and 94 µs for a post, 66 and 38 in batches, and 13.7 and 13.2 for a balance.
`day` at 12,000 requests a second showed no change in CPU, which is mostly fixed cost at that rate. The median list took 1.7 ms in both.

**Both targets for posts were missed, and the ledger is no longer the cause.** This is where the nodes' CPU goes now.

| Share | Single posts | Batches |
|---|---|---|
| The ledger's rules, with their lookups | 7% | 14% |
| Storing the effects on five replicas | 32% | 40% |
| Flushing Pebble's buffer | 16% | 18% |
| The loop | 20% | 5% |

A post still writes three keys on each replica, and a post in a batch two. Followers that stored one record for a whole batch would be the next step.

Locking each written key's row in the row cache took 5 to 10%, which looked like cache misses. Prefetching 16 rows at a time moved the wait into the prefetch, probably because it is for the TLB.
Posts took 88, 97 and 98 µs, and 34, 38 and 38 in batches, which is within the noise. It was dropped.

Archiving costs what it did, and so is now two thirds of a post's cost.

## A retry is not a repeat

The request ID did a second job, which we had overlooked. A retry got the first answer back, with `Repeat` unset. Without it, every post whose answer is lost in a failover would say that an earlier call had made it, and a program that sends a receipt unless `Repeat` is set would send none.

| Option | Verdict |
|---|---|
| Let a retry say `Repeat`, as a copy through gRPC may | It changes what programs see, just when things go wrong |
| Compare the entry's time of commit with the request's | It is wrong within the clocks' skew, and for a post that has its own time |
| Put a tag in the value of the ID's record | Programs built with 0.4 would report damage, and they should go on working |
| **Put the tag beside the value, with the key's revisions** | It costs 9 bytes, and no reader of values sees it |

The tag is called the key's writer. It is a hash of the request's ID, plus the post's position, since one batch can name an ID twice. Our first version added the position to a missing hash too, and an import then counted 2,495 repeats as new.
The feed first left the tag out, which the simulation noticed by comparing its keys with the store's.

A request ID is still stored when the record could not answer the retry:

- The post met an obstacle. A late copy could otherwise apply after its caller had been told that nothing happened.
- It is a hold, which may have ended by then.
- The account has an archive or will soon, since an archived record has no writer. That is 61% of the posts of `day` on a full cluster, so **bulk archiving should carry the writer along**.

The gap that is left: a small account is archived by hand, or restored, between a lost answer and its retry. The receipt is then right, and says `Repeat`. [That has been closed](typed-legs.md#two-gaps-of-posts-with-no-request-id).

## Failing over in the middle of a transfer

In 0.4 the caller's retry carried the same transaction and ID, so any node finished it at once. A node that built a new transaction for a retried call would wait up to 450 ms for the old one's locks.
So a node builds it only from the call: the writer comes from the request's ID, the time is left to the store's clock, and the transaction's ID is a hash of that ID, the parts and a count.

That was not enough. The next holder knew nothing of the accounts and read them first, which cost a round trip to the far leg: the worst wait was 580 ms against 480. Replies now give the caller each account's currency and whether it has had a hold, and calls bring that back as a hint.

These are the worst waits, in ms, of seven runs that each kill and then pause the holder. Both kinds of caller ran side by side.

| | Post | Hold | Transfer | Capture |
|---|---|---|---|---|
| The caller makes the requests | 200 to 350 | 120 to 340 | 380 to 490 | 490 to 630 |
| The holder's node makes them | 210 to 350 | 160 to 330 | 340 to 500 | 600 to 720 |

A capture is still about 100 ms slower. It begins by reading every leg, and the next node must read the far one again.

An error that is not final travels as a refusal, and a final one as a result. The router then turns the former into an unknown outcome if another attempt is still unanswered, as it does for any write.

## Who makes the other calls

We built both, and switched between them on the same program. These are the nodes' costs on a busy machine.

| | In the caller | In the holder's node |
|---|---|---|
| A post, µs | 83, 88 | 85, 86 |
| A transfer, µs | 1,091, 1,108 | 1,258, 1,329 |
| The caller's own µs for it | 106, 113 | 67, 70 |
| One archived account, 5,000 requests a second of `night`: the nodes' cores; p99 of posts, ms (one run) | 1.59; 180 | 1.77; 268 |

Moving a procedure makes it no cheaper. It moves the cost to the nodes, and adds a goroutine and a pass through the node's router. A node's read of its own archive also has no stamp from another machine, so it waits for a peer.
So a node tells each client what to leave to it. One with a right to the ledger sends every call whole. One with only the right to keys keeps its transfers and archiving. Both run the same code.

The service's transfers also stay on the node that was called. A call that has been forwarded goes on after its caller has left, and the gate against storms of retries relies on its stopping.

## While nodes of 0.4 remain

The first plan was to send such a holder's calls to its gRPC service. That service lacks several of the package's calls, fails over only by hedging, and cannot tell a retry from a repeat.
So until the upgrade is final, every caller sends 0.4's batches, and a client asks every 10 s whether that has changed. A post's rule therefore exists twice for one release. `attempt.batch`, `firstAnswer` and most of `postall.go` can go once a rolling upgrade from 0.4 is no longer offered.

`FuzzTheHolderAnswersAndStoresAsTheGeneralBatchDoes` makes the same 60 random calls both ways, and compares each answer and all the account's keys after each. In half of the runs every write arrives twice. About 5,000 runs found no difference but those below. A floor that was off by one, and a retry that was answered as a repeat, each failed over a fifth of the first 60.

- The general batch counts a post's bytes twice if it has to look for expired holds, and `PostAll` counted the bytes of repeats.
- The head's version rises once for each request, and no longer four times for each post.
- The two may convert an account of format 1, or record an expiry, at different calls.

## For the next steps

- **Transfers** already arrive as a `TransferCall` at the first leg's holder. Legs in one range need a claim on several groups in `participant`, and an `account.Group` for each. Once that is cheaper than the transaction, `ledgerSupport` should tell every client to send calls whole.
- **Batches across accounts** can be a list of `LedgerOp`s for one range. `Posts` already answers each post by itself, and stops at the first obstacle.
- **Effective dates and accounts' rules** are more fields of `Post`, and more cases in `book.judge`. Once they exist, nodes must refuse general writes to such accounts, or a program with the right to keys could go round them.
