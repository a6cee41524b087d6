# With no cache, `recover` gave up a paused node

**Found by** a reading of [the fix that let it run without one](recover-without-a-cache.md), by a model, and then shown on real processes.

**How it showed.** Both survivors had lost `cache`, and a node in `--lost` was only paused. `recover` went on without it, in 2 runs of 2. With the caches it refused.

**Cause.** The list from a survivor's replica had no addresses, so that a copied directory could not lead the command to its original's cluster. So no silent node was called.

**Fix.** The list keeps its addresses. A node offers it only if it runs at its own recorded address, and the list has every member of its ranges. With no list at all the plan says so.

**Cost.** If every survivor has also changed its address, one must go back or be given a `cache` file. The second was tried on real processes.

**Test.** `TestANodeWithoutACacheTellsARecoveryWhereTheOthersAre` and `TestANodeWithoutACacheAtANewAddressLeadsARecoveryNowhere` in `internal/node`, and
`TestNoPlanIsCompleteWithoutAListOfNodes` in `internal/ops/recovery`.
