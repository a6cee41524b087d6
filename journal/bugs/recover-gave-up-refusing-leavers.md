# `recover` gave up serving nodes whose decommission had only begun

**Found by** an independent test of [an earlier fix](recover-gave-up-running-nodes.md), by a model.

**How it showed.** Three nodes were marked for decommission, and their authority was dropped before the moves had ended. `recover` rebuilt about 240 ranges that they still served, which then had two holders.

**Cause.** An address that answers with an error blocks a recovery, unless its node has left. The mark alone counted as having left.

**Fix.** It counts only if no range that is to be rebuilt names the node, or may have moved to it. With the finder's script the command now refuses.

**Cost.** Another program at such a node's address blocks a recovery in more cases.

**Test.** `TestALeavingMemberThatAnswersWithAnErrorIsNotTakenForLost` in `internal/ops/recovery`.
