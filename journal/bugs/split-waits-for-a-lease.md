# The right half of a split had no lease for 200 ms

**Found by** a model that [traced a busy merchant's slowest posts](../archive-and-tails.md).

**How it showed.** With no fault, requests for the new range waited. In the simulation the worst wait was 274 ms with a split, and 74 ms without.

**Cause.** The right half is a new Raft group. After the split's own commit it needed a pre-vote, a vote and the commit of a lease, which is four round trips.

**Fix.** The replica that proposed the split leads the right half in the split's own term, with no election. Every replica of the half starts in that term and stands only for later ones,
so the term has one leader, as it has in the parent. The lease is still acquired through the half's own log, so the argument for leases is untouched. That leaves two round trips, as a planned move costs a write.

To inherit the lease as well would spare reads those two. It was not built: promises name ranges, and a holder that has yet to apply the split would have to heed the name of a range that it does not have.

**Test.** `TestASplitKeepsNoRequestWaitingForALease` in the simulation, with a limit of 150 ms at a round trip of 60.
