# The locks of an idle driver outlast a second (open)

**Found by** an independent test of transactions, by a model.

**How it showed.** In a quiet cluster with regions 100 to 200 ms apart, a key in a healthy range stayed locked for 1.4 to 1.6 s after the driving node was killed.

**Cause.** The driver is also the first part's holder. Whether the transaction committed depends on that part's vote, which only its range can tell. An idle node is replaced after 750 ms of silence and two round trips, and the inquiry and the resolution take two more.

**Not fixed.** Less patience in the other holders would not help, since they already ask before the range has a new holder. No fix has been built. One would have a node that drives a transaction send heartbeats as often as a busy one before its first prepare, at the cost of a round trip.

In the simulation the locks last 1.3 s behind an idle driver, and 0.7 s behind one that was busy, so that would be enough with its round trips. But it delays the first transaction after every idle spell, and its peers must first switch to the shorter timeout.
It cannot be enough at 200 ms: the shortest timeout of 250 ms and those four round trips already pass a second.

**Test.** `TestTheLocksOfAnIdleDriverGoWithinASecondOfItsDeath` in `internal/testkit/sim`, marked `idle-drivers-locks`. It takes `-seed`, and fails outright if the locks last 2 s.

[Fenced commits](../fenced-commits.md) do not cure it. The driver's peers have promised it a second before its first request, and those promises bind whatever it asks for afterwards. A post to an idle node waits for the same.
