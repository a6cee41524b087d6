# A batch across groups hid a recovery of all but its first group

**Found by** an independent reading of the client, by a model.

**How it showed.** `Result.RecoveryEpoch` promises that no acknowledged write to the keys has been undone while it stays the same. For `DoAcrossGroups` it stayed the same when any group but the first was recovered.

**Cause.** A transaction is answered in the name of its first part, and the joined result kept that part's epoch.

**Fix.** It has the highest of its parts' epochs, as a scan across ranges does. Each new epoch is above all earlier ones in the cluster, so any recovery raises that. It costs nothing.

**Test.** `TestADividedBatchShowsARecoveryOfAnyOfItsGroups` in `internal/rules/batch`.
