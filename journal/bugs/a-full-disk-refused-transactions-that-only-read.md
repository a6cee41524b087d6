# Full disks refused transactions that only read or deleted

**Found by** an independent test of transactions, by a model.

**How it showed.** With every disk below its reserve, a `txn` that got or deleted two keys failed with `DISK_FULL` unless they were in one group.

**Cause.** Every prepare counted as a write that grows its range. Behind that was a second refusal, which small values did not reach: on a full disk a write may keep only 512 bytes more of its result than it frees, and a part frees nothing when it votes.

**Fix.** A prepare grows its range only if its part has a put or an add. The result of any other part is drawn from the holder's allowance for kept results, which still protects the reserve. So a flood of large reading transactions is refused once that is spent.

**Test.** `TestAPrepareGrowsItsRangeOnlyIfItsPartDoes` in `internal/rules/batch`.
