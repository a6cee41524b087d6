# A node kept a leftover after a recovery

**Found by** one of 10,000 fresh seeds of the simulation, 1211169. It is open, as `leftover-after-a-recovery`.

**How it showed.** A minute after the faults had ended, one node still kept a span or a log for a range of which it had no replica. No answer had been wrong until then. The run ends at that check, so any later ones did not run.

**Cause.** It has not been traced. A recovery had stopped one of that node's replicas between two snapshots of the same range, which is the first place to look. Nothing was tried, since a rule that deletes a copy is the riskiest kind to change in haste, and to keep one only costs disk.

**Test.** `TestNothingIsLeftOverAfterARecovery` in `internal/testkit/sim` replays the seed. A change to the store can make that seed take another course, so a pass does not show that the bug is gone.
