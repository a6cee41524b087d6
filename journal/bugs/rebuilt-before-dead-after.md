# Replicas were rebuilt before `--dead-after`

**Found by** an independent check of the promises, by a model.

**How it showed.** A node's replicas were rebuilt up to 5 s before it had been away for `--dead-after`.

**Cause.** Its silence was counted from its last heartbeat, and those are 5 s apart.

**Fix.** It is counted from when the next one was due. The cost is that a rebuild starts 5 s later.

**Test.** `TestNoReplicaIsRebuiltUntilItsNodeHasSurelyBeenAwayForLong`.
