# A second recovery of a twice restored cluster took revisions back

**Found by** an independent test of the client and the ledger, by a model.

**How it showed.** Two restores put a cluster 2.8 hours ahead of the clock. A range was recovered from two replicas that had been down for a while, and then again from the other
three. Its revisions and lease sequences fell by 16 million, so the ledger made no check, and a post applied twice.

**Cause.** Ahead of the clock, a recovery began at its copy's revision plus that copy's age. The second copy was the fresher one.

**Fix.** The cluster records the revision at which it was restored, beside the date, in the rules that every node caches. A recovery begins no lower than that plus one for every
2 µs since, whichever copy it has. A copy's age now counts at the same rate, so it never exceeds that. At one for each microsecond the lead would have lasted for ever, and a later
restore of an old backup could have begun below it.

**Left.** If a backup's request IDs were dated ahead, the recorded date is too, by 20 minutes at most. That [was fixed later](recoveries-out-of-order.md).

**Cost.** One more field in the record of a restore. It assumes that no range uses 500,000 revisions a second, where it was a million.

**Test.** `TestARecoveryFromAFresherCopyPassesAnEarlierOne` in `internal/ops/recovery`.
