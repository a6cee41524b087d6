# A half replaced the other history before the fork showed

**Found by** `TestNeitherOfTwoHistoriesWinsAndARecoveryKeepsBoth`, when a change to elections moved its timing. It needs `--trust-disk` and a disk that has gone back in time.

**How it showed.** The second history's value was neither served nor kept, and no node reported a conflict.

**Cause.** The node with the old disk had led both histories in the same term, and both logs ended at the same index. So the new leader's first append matched.
Only its acquisition, which names the lease that it replaces, tells such histories apart. That waited 550 ms for promises. Meanwhile the first history's
right halves sent urgent snapshots, which [took the parent for one that is behind](halves-replace-the-other-history.md).

**Fix.** Where disks are trusted, a user range's replica holds back its descendants' snapshots while it hears a quorum and has applied no lease of its present term, for at most 2 s.

**What that left open.** A snapshot that comes before the parent's election has begun is not held back. Nor is one for a system range.

**Test.** That test failed before the fix and passed with it. It meets the case only when that node happens to lead both histories, and no test forces that.

**A stricter rule** has since closed both cases: [a snapshot proves its descent](../lineages.md). The wait remains for snapshots from release 0.2, which carry no proof.
