# Transactions that were stuck behind one range stopped the others

**Found by** an independent test under stress, by a model.

## How it showed

With one region's ranges down, a client sent 10 transactions a second, each of 100 parts with one there. After 45 s and 34,000 open parts, the healthy ranges lost their leases.

In a second test, one group had 1,000 open parts of 1,000 keys each. Five repeats then kept its whole range from taking a write for 22 to 30 s.

## Cause

Every such transaction was admitted, and each holder asked all its parts again every few seconds. So the work grew with the length of the outage.

A part that conflicted with some open part was compared with them all, key by key with every key, which was 4 billion comparisons.

## Fix

A driver notes a range that has let a resolution time out. A prepare's timeout would be 3 s sooner, but a lock can cause that. While the range is down, the driver refuses new transactions that need it, does not run again those that only it can decide, and tries it with one empty step at a time. Backing off each transaction's inquiries would have slowed the growth without ending it, and kept locks after the range returned. In the first test the slowest put to a healthy range now took 258 ms.

A part is now compared with another by one lookup for each key, and its lists are sorted for the other searches. In the second test the put took 44 ms, measured before the first fix kept the parts from piling up.

**What is left.** Each driver learns of an outage only from a transaction that gets stuck, so its first few seconds of them still lock their other groups, however old the outage is. I first wrote in the manual that none would, and an independent test showed that to be untrue. A put with a spliced key is still compared with each key of the other part.

## Tests

`TestARangeThatIsDownCostsOneStepAtATimeHoweverManyTransactionsNeedIt` in `internal/gateway/transact`, and `TestFindingARivalAmongLargePartsCostsAboutTheirSize` in `internal/rules/txn`.
