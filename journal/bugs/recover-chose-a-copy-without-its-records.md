# `recover` chose a copy that had lost its transactions' records

**Found by** a model that read the code during an independent test of recovery. We showed it with plans, and not on real processes.

**How it showed.** Two survivors had the same writes, and one had a bad block among its request IDs. The plan took whichever came first, and preferred that one if the other had any damaged key.
The records of transactions are stored with the IDs, so a committed transfer could lose a leg that the other copy had. If the survivors were a majority, the plan also said that no write could be lost.

**Cause.** Copies were compared only by their damaged keys.

**Fix.** Among copies with the same writes, one that has all its IDs comes first wherever it has the keys. If the chosen copy lacks some, the plan says that unfinished transactions may be lost.

**Then.** Records were still lost if each of the newest copies had lost some IDs. `recover` now reads the sound records of every other copy with the same head and revision, and the rescue puts them in wherever it skips damage.
Such copies have the same records, so nothing stale can come back. They travel with the order to rebuild, and are not patched into the source as keys are: the engine lists a loss of IDs across ranges, and could not clear one range's share of it.
Request IDs are not carried. A lost one only makes its retry be refused as too old, and there can be ten minutes' worth of them. A record that is damaged in every newest copy is lost like a key, and the plan says that it may be.
`TestARescueTakesLostPartsFromAnotherCopy` shows it on real stores, and `TestARebuiltRangeHasTheRecordsThatAnyCopyHas` shows which copies are asked.

**Tests.** Two cases of `TestWhichRangesAreRebuiltAndFromWhat` in `internal/ops/recovery`, and `TestAPlanSaysThatLostRequestIDsMayCostTransactions` in `internal/cli`.
