# A program at a decommissioned node's address holds `recover` up

**Found by** an independent test of the operator's tools, by a model. Since 0.3 it is [the stated rule](../giving-a-node-up.md), and no longer counts as a bug.

**How it shows.** Another program has the port of a node that was decommissioned, accepts connections and says nothing. `recover` refuses for as long as it does, whatever `--lost` names. Nothing is lost.

**Cause.** A [paused node](recover-gave-up-a-paused-node.md) looks the same. Nothing records that a decommission has finished, so a marked node [may have the newest copy](recover-passed-over-leaving-nodes.md).

**What a fix would take.** That record, or a flag that gives an address up. Passing over every marked node would trade a refusal for lost writes, so no code was tried.

**Test.** `TestAnyProgramAtADecommissionedNodesAddressHoldsARecoveryUp` in `internal/ops/recovery`.
