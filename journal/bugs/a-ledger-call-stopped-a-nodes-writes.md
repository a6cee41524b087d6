# One call of the ledger stopped every write through a node

**Found by** an independent review, by a model, and shown on a lab. It was in no release.

**How it showed.** A client with only the ledger's rights sent one `Void` whose `Request.after` was 1,000 hours ahead. From then on, other clients' writes through that node got no answer.

**Cause.** The node that makes a whole call answered with the highest timestamp that the call or its caller had seen, and nothing had checked the caller's. The node's router took that for a range's own, and had every later write follow it. Leaseholders refuse a timestamp that far ahead.

**Fix.** The answer has only timestamps that ranges gave. The caller's still goes with the call's own writes, where a leaseholder checks it.

**Test.** `TestACallIsAnsweredOnlyWithTimestampsThatRangesGave` in `internal/ledgerapi`.
