# `recover` chose a copy that had lost its transactions' records

**Found by** a model that read the code during an independent test of recovery. We showed it with plans, and not on real processes.

**How it showed.** Two survivors had the same writes, and one had a bad block among its request IDs. The plan took whichever came first, and preferred that one if the other had any damaged key.
The records of transactions are stored with the IDs, so a committed transfer could lose a leg that the other copy had. If the survivors were a majority, the plan also said that no write could be lost.

**Cause.** Copies were compared only by their damaged keys.

**Fix.** Among copies with the same writes, one that has all its IDs comes first wherever it has the keys. If the chosen copy lacks some, the plan says that unfinished transactions may be lost.

**Left.** Records are not carried from one copy to another, as keys are. So they are still lost if each of the newest copies has lost some IDs, or in a key group that only such a copy can read.
Replicas that have a majority piece them together without `recover`.
A copy reports only whether it lacks some IDs, and a patch carries only keys. Carrying records needs a new report and a new kind of patch, and was not built.
That is `records-damaged-in-every-copy`. `TestARebuiltRangeHasTheRecordsThatAnyCopyHas` shows it, and fails if a copy with all its records is passed over.

**Tests.** Two cases of `TestWhichRangesAreRebuiltAndFromWhat` in `internal/ops/recovery`, and `TestAPlanSaysThatLostRequestIDsMayCostTransactions` in `internal/cli`.
