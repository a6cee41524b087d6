# A range that was down kept other accounts out of the ledger's service

**Found by** an independent review, by a model, and shown on a lab. It was in no release.

**How it showed.** The west's ranges had lost their majority, and one node ran for 8 ms of every 30. It was sent 50 posts a second for the east, and 50 for the west whose callers left after a second. Of 500 posts for the east, 411 and 467 got `overloaded`. With 10 ms of every 25, 0 and 210 did, and none under 0.4.

**Cause.** Every caller that left a node that was short of CPU lowered the limit on calls at work, though its call had only waited. The limit fell to 4, and calls for the west took those places.

**Fix.** A call that ends as unavailable was taken by no range, and does not lower the limit. In the same runs, 0 and 8 posts got `overloaded`.
This has a price. After a pause under a storm of copies, at 230 or 250 transfers a second, service came back 0 to 3 s later in three pairs of runs. In one unpaired run it took 18 s, against 11 s. The machine was busy.

**What is left.** A transfer with one leg in such a range ends with an unknown outcome, and still counts. With those in place of the west's posts, 458 of 500 got `overloaded`. A call should give up its place while it waits for a range that is down, which the router and the transactions' driver know and the service does not.

**Test.** `TestCallersThatLeaveARangeThatIsDownKeepNoCallOut` in `internal/ledgerapi`.
