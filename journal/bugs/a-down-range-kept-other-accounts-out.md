# A range that was down kept other accounts out of the ledger's service

**Found by** an independent review, by a model, and shown on a lab. It was in no release.

**How it showed.** The west's ranges had lost their majority, and one node ran for 8 ms of every 30. It was sent 50 posts a second for the east, and 50 for the west whose callers left after a second. Of 500 posts for the east, 411 and 467 got `overloaded`. With 10 ms of every 25, 0 and 210 did, and none under 0.4.

**Cause.** Every caller that left a node that was short of CPU lowered the limit on calls at work, though its call had only waited. The limit fell to 4, and calls for the west took those places.

**Fix.** A call that ends as unavailable was taken by no range, and does not lower the limit. In the same runs, 0 and 8 posts got `overloaded`.
This has a price. After a pause under a storm of copies, at 230 or 250 transfers a second, service came back 0 to 3 s later in three pairs of runs. In one unpaired run it took 18 s, against 11 s. The machine was busy.

**That was not enough.** A transfer with one leg in such a range ends with an unknown outcome, and still counted. With those in place of the west's posts, 458 of 500 got `overloaded`.

| Option | Verdict |
|---|---|
| No call holds a turn while it waits for another node | That is nearly all of a transfer's life, in a storm too, so there would be no limit |
| A turn lapses after a time | At four turns and 250 ms, 16 stuck transfers a second still take them all |
| A call that a later one has overtaken gives its turn back | Any balance overtakes any transfer |
| The router and the driver say that a range is down | The driver knows after 3 s, and is often on another node |
| **Read each account first, with no turn** | Chosen. A read that is never answered holds nothing and has written nothing |

Only the last was built. The reads cost CPU and a round trip, so they begin when a caller leaves a transfer on a node that is short of CPU, and end after 1,000 answers in a row.
At first each copy of a transfer made its own reads. After a pause under a storm of copies, service then took 23 and 35 s to return, against 12 and 10 s. So one answer now speaks for its range for up to 250 ms, and it took 5 and 20 s. The machine was busy.
Calls other than transfers and captures now take no turns, since admission can refuse any of their requests.

**What is left.** A range that fails between the read and the transfer keeps that turn until the caller leaves. So does a debit that waits at its floor behind such a transfer.

**Tests.** `TestCallersThatLeaveARangeThatIsDownKeepNoCallOut` and `TestTransfersToARangeThatIsDownKeepNoOtherCallOut` in `internal/ledgerapi`.
