# An import's later posts could still go ahead of those that a recovery had lost

**Found by** an independent test of [an earlier fix](import-across-a-recovery.md), by a model. It is fixed for batches, and open for one post as `single-post-of-an-import`.

**How it showed.** `PostAll` imported 600 sales and 600 payouts for a merchant in format 1. A recovery lost the sales, and all the payouts were declined for good. An import whose first part was archived
got its entries out of order in the same way.

**Cause.** A wave had its condition only once a batch had shown a revision. Answers from the archive and from single posts show none.

**Fix.** After such an answer the next wave has a condition on the lowest revision, so it either applies in a range that has never been rebuilt, or shows the present revision.
Each single post is followed by a check of the history, so at most one goes ahead.

**What is left.** That one: the finder's first case now declines 1 payout, not 600, and the second passes. `Post` has no condition on the history, and giving it one would change the path of every post. That was not tried.

**Cost.** Up to one more round trip for such an import, and a read for each single post.

**Tests.** `TestAnImportAcrossARecoveryThatLostItsArchivedPostsLeavesNoHole` and `TestSinglePostsOfAnImportStopAtARecovery` in `ledger`. The last assertion of the second is expected to fail.
