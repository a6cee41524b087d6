# Bulk writes in one lane stalled the tests in the other

**Found by** a reading of a full run of the checks, by a model. That run passed.

**How it showed.** In round 3 of `TestVerify`, a system range had no lease for 2.86 s, against a limit of 3 s, and a request waited 4.4 s. Its other eight rounds
took under half a second. At about the same time, `TestGrowShrinkAndRestart` was emptying three nodes in the other lane, and one of its requests waited 5.5 s.

**Cause.** The two clusters had no core in common, but they shared the disk, which [slows down under bulk writes](../ci-schedule.md#the-lanes-share-one-disk).
The schedule ran wide tests beside the bulk writers, on the rule that they allow for slow syncs. Five of them hold system ranges to 3 s, and no cluster can do that if no node can sync for as long.
The nodes' logs of a passing run are deleted, so the disk is the likely cause and not a proved one.

**Fix.** The wide tests now run two at a time, and end before the bulk writers begin. No test changed.

**Cost.** By that run's times, the new phase adds about 305 s. The runner also had `go test` link the tests again for each job, which took about 5 s each time.
It now builds them once, which saves about 150 s. Both figures are estimates.

**Test.** `TestJobsThatOverlapCannotDisturbEachOther` and `TestBulkWritersRunLastAndAlone`.
