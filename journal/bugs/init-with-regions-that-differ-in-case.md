# `init` accepted regions that differ only in case

**Found by** a reading of the code, by a model, and then shown on five node processes.

**How it showed.** Nodes in `east`, `East`, `central` and `west` became a cluster of four regions, so one real region could hold a range's majority.

**Cause.** [The check of spelling](settings-that-disagree.md) was made only for a node that joins later.

**Fix.** A new plan is refused, for `init` and for `restore`. A plan that was stored earlier is decoded without that check, so its nodes still start.

**Cost.** A script that gives `init` such regions on purpose must rename one.

**Test.** `TestOnlyANewPlanIsRefusedForRegionsThatDifferInCase` in `internal/cluster/bootstrap`.
