# An import's later posts could still go ahead of those that a recovery had lost

**Found by** an independent test of [an earlier fix](import-across-a-recovery.md), by a model. The first fix left one post open, and the second closed it.

**How it showed.** `PostAll` imported 600 sales and 600 payouts for a merchant in format 1. A recovery lost the sales, and all the payouts were declined for good. An import whose first part was archived
got its entries out of order in the same way.

**Cause.** A wave had its condition only once a batch had shown a revision. Answers from the archive and from single posts show none.

**Fix.** After such an answer the next wave has a condition on the lowest revision, so it either applies in a range that has never been rebuilt, or shows the present revision.
Each single post is followed by a check of the history, so at most one goes ahead.

**What is left.** That one: the finder's first case now declines 1 payout, not 600, and the second passes. `Post` has no condition on the history, and giving it one would change the path of every post. That was not tried.

**Cost.** Up to one more round trip for such an import, and a read for each single post.

**Tests.** `TestAnImportAcrossARecoveryThatLostItsArchivedPostsLeavesNoHole` and `TestSinglePostsOfAnImportStopAtARecovery` in `ledger`. The last assertion of the second is expected to fail.

## The second fix

An import no longer calls `Post`, so every write of it is a batch with the condition, and the path of a single post is unchanged.

- Its first read asks for the group's revision. That replaces the condition on the lowest revision, and its wasted round trip.
- A batch that meets format 1 upgrades the merchant, and the wave is sent again. That is 2 more round trips, where 100 single posts took 200.
- The posts of a batch that overflows go in waves of one.

`TestNoPostOfAnImportGoesAheadOfLostOnes` puts a recovery before each request of both kinds of import, and replaces the marked test.
