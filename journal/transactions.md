# Transactions across key groups

## The problem

A transfer between two merchants was two posts, and a crash between them lost money. The store needed atomic writes across groups, ranges and regions,
with three constraints: a range with no transaction pays nothing, one fee account takes part in 2,500 a second, and a dead driver blocks nobody for over a second.

The protocol was settled beforehand, with an exhaustive model: two-phase commit with no coordinator's log, escrow for commuting parts, and fencing after a recovery.
[The manual](../docs/client.md#transactions) describes it. This entry has the choices that were made in building it. The options that lost were weighed and not built.

## Where a part's record lives

Records must follow splits, snapshots, salvage, refills, the list of damaged keys, checksums and backups.

| Option | Verdict |
|---|---|
| A new prefix in the engine, as first planned | Salvage, rescue and the mapping from a bad block to the ranges that it harms all assume two families of keys. Each would have needed a third case, in the code that is hardest to test |
| Hidden keys among the users' | Every string is a user's key, a split can fall just after a key that has no `}`, and every scan would have to skip them |
| In the replica's progress record, like lost keys | It is rewritten with each commit. A busy account has hundreds of records, so that is an estimated 100 MB/s |
| **A bucket of request IDs that never expires** | Request IDs already sort by group and go through all that code. No ID's time reaches bucket 2^31 |

The last needed four exceptions where buckets are taken for times, and additions to checksums and exports. A table of key families that drives the code was
planned too. With only those places left it would have had no user, so it is a comment in `state/layout.go`.

## Everything is inside the batch

A transaction and each of its steps is an operation that stands alone in a batch, and `Overtake` is a field of the batch. So routing, forwarding, retries,
request IDs and `KV.Do` needed no new message. Steps are logged as ordinary writes, so followers apply effects and know nothing of transactions.

## Where the build departs from the model

- **Every transaction is answered after two phases.** The model lets one with only locked parts be answered after one, which would save half of the times below.
  But that answer has no revisions, which etcd's `Txn` needs. And `node confirm` fences open parts, so a power cut could then abort an acknowledged transaction in ranges that had lost nothing.
  Locks are held just as long either way.
- **An ID that is too old gets the same answer as one from before a recovery**, `Lost`. Fencing is safe in both cases, so the separate answer and its rules went.
  The price is that such an abort needs every part to be reachable.
- **A part is fenced by its epoch.** Each record and each vote of no stores the recovery epoch that it was made in, so a recovery rewrites nothing.
  A *missing* record is `Lost` if the range is not in the epoch that the step's driver expects. That was first decided by the ID's date, which [was a bug](bugs/a-slow-clock-tore-a-transaction.md).

## Waiters

Reads go round the log, so a read checks the locks before and after it runs. Checking afterwards is not enough, since a part can come and go in between.
A range remembers its last 256 resolutions for that. A read that loses takes a place in the queue and keeps it while it runs again, or a scan would never finish beside a busy account.

The queue is ordered by age, and only prepares wait for other waiters. The first idea was to let commuting prepares pass a waiter that conflicts over only one key.
But archiving changes a field that every leg tests, and would have starved. Now any sleeping waiter holds younger prepares back, which stalls a busy account for one phase.

## Timestamps

Each range has its own logical clock: the cluster's time, or its last stamp plus one. A clock for each node was rejected, since a node that is cut off with a wrong
wall clock would raise its own for good and then spread it. A range's clock rises only by a committed entry. For the same reason the ledger's dates use the cluster's time and not the stamp.

Clients do not carry readings yet, and nothing closes a timestamp. So a write is not always stamped above what its client had read in another range. A change feed will need both.

## Measured

Nine nodes with 300 ranges and the client shared twelve cores of an AMD EPYC whose other cores were busy, with round trips of 30, 75 and 45 ms. `test/bench/transactions` sends three commuting parts.

| Case | p50 in each run, ms | p99 | Target for p50 |
|---|---|---|---|
| All in east, 20 a second | 72, 74, 72, 79 | 75 to 110 | 75 |
| With central | 134, 138, 133, 137 | 141 to 147 | 135 |
| With west | 252, 256, 255, 258 | 260 to 264 | 255 |
| 2,500 a second through one account, for 5 s | 90, 90 | 129, 204 | |
| 5,000 a second | 192 | 332 | |

Every payment applied once. A run at 12,000 a second was stopped before it had finished.

**A wrong guess:** I estimated that comparing each prepare with every open part would cost 7% of a core at 2,500 a second, and left it simple. With the ledger's legs it
collapsed at that rate, because a backlog opens more parts and so feeds itself. `rules/txn/crowd.go` now sums up a busy group. The figures above are with it.

The ledger's ordinary traffic, at 22,000 requests a second on five nodes, was run alternately on the commits before and after transactions:

| | CPU for each request, µs | Allocations | p99 of a post, ms |
|---|---|---|---|
| Before | 182, 189, 204 | 20.5, 20.4, 20.5 | 68, 75, 74 |
| After | 194, 163, 169 | 20.8, 20.9, 20.7 | 72, 65, 66 |

The machine's noise is several times the 3% that was allowed, so this shows no cost and cannot rule out a small one. Allocations rose by 1.6%.

## What the tests found

Twenty bugs were planted by `TestPlantedBugsAreCaught`. The random model missed one at first, in which a rebuilt range believes its votes of no. That needs a copy
whose last entry is an inquiry that never committed, which the model now makes on purpose. All twenty were caught, and so are the nine added since.
One of them, which forgets records early, was caught only because it left no transfer acknowledged. That hid a gap: every step that the model
lost also had a copy, which arrived in the end. The model now loses some for good.

In 1,100 simulated runs, with 27,801 acknowledged transfers, no check of money, order or locks failed. Four runs failed other checks, all after `node confirm`.
The two that were tried failed in the same way without transactions.

Rereading found two bugs that no test had. [A repeated restore hung](bugs/restore-waited-for-its-own-locks.md). And an etcd `Txn` with no compare,
whose only keys were in its failure branch, became a transaction of no parts and indexed past them, which would have crashed the node. The property test had always drawn a condition.
