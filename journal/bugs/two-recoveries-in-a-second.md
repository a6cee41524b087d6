# The ledger could miss the second of two quick recoveries

**Found by** a model, from reading. It was shown only by unit tests, since `recover` waits 10 s for any lost node that a survivor has heard.

**How it showed.** Before an upgrade from 0.2 was final, a merchant was checked just after one recovery. A second recovery cost its archive some IDs, and a repeat posted twice.

**Cause.** With no epoch, a client knows a recovery by a lease sequence that is 2^20 above its last check. A recovery leaps that far above every copy that it finds. If no survivor has heard of the first recovery,
only the time in microseconds sets the second apart, and that takes over a second to leap.

**Fix.** A recovery that starts no epoch starts its ranges no sooner than 4.2 s after its census. No client can see its sequence until then, and by then the clock has leapt, even at the half speed at which a restored cluster that is ahead of the clock counts.

| Other option | Fault |
|---|---|
| Clients take a smaller rise for a recovery | Those of 0.2 and 0.3 would keep the bug, and changes of lease would start checks |
| Round each recovery's term up to a multiple of the leap | Two in one interval get the same term |

**Cost.** Each round of rebuilding takes up to 4.2 s longer until the upgrade from 0.2 is final. The `recover` of an earlier release does not wait.

**Test.** `TestARecoveryWithNoEpochIsALeapAboveAnyThatAClientHasSeen` failed before. The marked test of the ledger gave a range a sequence that no recovery now gives, and now has the lowest that one can.
