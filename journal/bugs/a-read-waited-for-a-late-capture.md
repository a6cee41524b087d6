# A read waited for a stuck capture, and on full disks for any stuck transfer

**Found by** independent tests of the ledger and the clients, by a model.

**How it showed.** A hold expired while its capture was stuck on a range that was down. `GetAccount`, the commands for that account and new holds all timed out, and so did a `PostAll` with floors and ample money.
On full disks, any stuck transfer did that to the read of an account with an expired hold.

**Cause.** A capture that voted in time may still commit, and a call could learn of one only by waiting for it.

**Fix.** A scan can ask which of its keys an unfinished commuting part puts. Such a hold counts as open, and only a call that would otherwise be declined waits for it.
A batch of `PostAll` first goes with the condition that enough is available for all its floors, and looks for expired holds only if that fails. A read that cannot write judges by the clock of an earlier read, since a capture could vote between the look at the parts and the look at the clock.

| Other option | Fault |
|---|---|
| Give up waiting after a time | A slow cluster would show an expired hold as open |
| A capture first writes a marker | Release 0.3's captures write none, and a caller that dies leaves one |
| Gate the new field by the cluster's version | It is not needed. Nothing is stored, 0.3 ignores the field, and the missing answer tells the ledger to wait as before |

A first attempt also let a debit try again after ending the other expired holds, before it waited. That took two more states in each leg, and was left out: such a debit waits once, and its repeat goes through.

**Cost.** Two fields in the protocol, and one more round trip for a `PostAll` that may be short. A read that a node of 0.3 answers still waits.

**Tests.** `TestAReadNeverWaitsForATransfer`, which was the marked test, `TestOnlyACallThatNeedsALateCapturesMoneyWaitsForIt` and `TestAScanReportsAPutUntilReadsSeeIt`.
On nine real nodes, with three of the payee's disks stalled, the reads timed out before the fix and took 0.1 s after it, with and without full disks.
