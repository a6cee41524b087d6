# The right half of a split has no lease for 200 ms (open)

**Found by** a model that [traced a busy merchant's slowest posts](../archive-and-tails.md). Every request is meant to find a valid lease.

**How it shows.** With no fault, requests for the new range wait. In the simulation the worst wait is 274 ms with a split, and 74 ms without.

**Cause.** The right half is a new Raft group. It must elect a leader and commit a lease before it serves.

**Not fixed.** That page weighs the options. To inherit the parent's lease needs a new argument for safety, since a lease belongs to one term of one group. It was not attempted, because no request fails.

**Test.** `TestASplitKeepsNoRequestWaitingForALease` in the simulation, marked `split-waits-for-a-lease`. A wait of over 400 ms fails it outright.
