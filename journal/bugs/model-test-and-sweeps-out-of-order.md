# The log's model test refused a right answer

**Found by** long runs of that test, after [another failure](write-to-a-spare-that-was-given-up.md) of it had been fixed. Six runs of six failed, five of them after 2,348 to 36,043 cases. CI draws 100.

**How it showed.** A read of old entries ended with `ErrTruncated`, and the test wanted the entries.

**Cause.** The test allowed that error only if the read's first segment had gone. Sweeps may run in any order, so a later segment can go while the first is still there.
The log's answer was right, and its caller tries again.

**Fix.** The test looks at the segment that the read did not find. That one must be off the disk and, which was not asked before, out of the log.

**Test.** `TestAgainstModel` in `internal/storage/raftlog`. The seed 12978585390190108664 drew such a case.
