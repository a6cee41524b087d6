# The `Else` of a commuting part saw half of a transaction

**Found by** an independent test of transactions, by a model.

**How it showed.** A plain `Get` returned one key of a transaction. A later transaction's `Else` then found that transaction's other key missing.

**Cause.** A commuting part is tried beside the group's open parts unless its footprint meets theirs. The footprint had its conditions and its `Then`, but not what its `Else` reads.

**Fix.** A commuting part whose conditions fail now waits for the open parts that may write a key which its `Else` reads. I did not add those keys to the footprint: a part that votes yes never runs its `Else`, and one that reads a busy balance there would have stopped commuting.

**Cost.** Such a decline waits as a plain read of the key would.

**Test.** `TestTheElseOfACommutingPartWaitsForWhatItReads` in `internal/store/participant`.
