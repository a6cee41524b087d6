# Checking a workload of payments, and a fair generator

## The problem

Real payments are transfers, which cost about six times a post, and no benchmark had any. The profile `marketplace` is `day` with each
post replaced by a payment, and every answer still has to be checked.

`day` places a bare balance in its account's history by arithmetic: every amount is 1 more than a multiple of 2^24, so the low bits count
the posts ([checking-ledger-answers](checking-ledger-answers.md)). The legs of a transfer add up to zero, so they cannot all be like that.

## Placing a balance

| Option | Verdict |
|---|---|
| Accounts that only pay or are only paid, with amounts of -1 and +1 in the low bits | No. No account would have debits and credits under way together, which is the hard case for the store. |
| Record every answer, and judge them against the entries at the end | No. At about 32 bytes a request, a quarter of an hour at 400,000 a second takes 12 GB, and an endless run has no bound. |
| Read `Account`, which has the number of entries, in place of `Balance` | No. It is another call, with another cost. |
| **Learn places from receipts, and delay the judging** | Chosen. |

A receipt numbers two balances, the ones before and after its leg. A read can show a balance before that receipt has come. So the beginnings
and ends of an account's requests wait in a queue, and go on to the old checker, in order, once the first one's place is known. A read whose
balance no receipt explains is wrong as soon as every leg that was under way has ended. The queue is as long as one payment's wait, and
the rules of linearizability are written once for all profiles. Amounts have 44 bits, so that a balance names one entry.

A run must therefore see the receipt of every entry in an account that it reads:

- The other party is in the same shard. The fee accounts are shared, and are read only by the final check.
- A run with `--region` pays accounts abroad that are that region's alone.
- `--shared` is refused.
- All accounts are opened before the traffic, which also gives the place at which each starts.

The first plan was to use `day`'s accounts. The ledger refuses them a currency, so that no real transfer can have a leg that the books leave out.
The new accounts are ordinary ones in XTS. That keeps the rule, and lets `ledger trial-balance` check the total by other means, but they do show in the books.

The unit tests plant nine lies: a stale and an invented balance, a lost leg, a transfer that makes money, one that was turned away
and happened, an ignored floor, a repeat that calls a leg new, holds that stay, and a sign that is flipped only in the audit, which only the sum can catch.

One run of 10 s at 3,000 a second, with five nodes of 0.4's store and the generator on four cores, 60 ranges and empty stores, took 680 µs of server CPU
a request. A payment's median was 109 ms and its p99 340 ms. No answer was wrong, and 13,484 legs added up to zero.

## Fairness

The generator had one limit on requests in flight, and one queue for it. In a run on 90 machines a hot merchant's posts filled that limit in one
client, and 71% of that client's requests waited for over 400 ms, on all nodes. That measured the generator.

A fixed limit for each merchant, such as half, is filled by two merchants. A small one would throttle a hot merchant that is doing well. So a flow, which
is one merchant's reads or its writes, may start a request only while it has fewer under way than there is still room for. One flow can take half, four
take a fifth each, and there is no constant. The rest of a flow's backlog is a slice of jobs, with no goroutines. Its waits still count from their scheduled times.

In the unit test, a merchant with 70% of the traffic has its posts stalled for three seconds, with room for 300 requests. No balance or list, its own
included, takes over 25 ms. Very many stalled merchants, as when a region is down, can still fill the limit, and the sender then waits as before.

The first version woke a job's goroutine while it held the pool's lock. That showed only when the generator itself was short of CPU. In the test of overload, at 45,000 requests a second
from two busy cores, the median send lag was 2.2 and 1.4 s, and the first of those runs failed for it. The old pool had 0.7 and 0.8 s. With the goroutine woken after the lock is released, it was 0.9 and 0.02 s.
