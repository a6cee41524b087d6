# `recover` from a damaged system range dropped the records that it had just written

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three disks of five were lost, and both survivors had one bad bit in the block with the system keys. After `recover` no node could
join, since the liveness clock was missing. If the block had the placement range too, the counter of range IDs began again at 0, a split reused an ID, and nodes panicked.

**Cause.** The list of nodes, the rules and the counters are written over the chosen copy before it is read. The damaged keys stayed listed as lost,
so the reading skipped them, new records included. A damaged copy was worse than none.

**Fix.** The same records are handed to the reading as spares, and fill each stretch that it skips. Lost policies thus come from the latest cache
even where the copy's other policies are later.

**Not chosen.** Taking the keys off the source's list of losses would change the copy under the plan, and a crash part way would leave holes that pass for sound.

**Cost.** None that was measured.

**Test.** `TestSparesStandInForTheKeysThatACopyHasLost` in `internal/store`, and `TestEverySeededRecordHasASpare` in `internal/ops/recovery`.
