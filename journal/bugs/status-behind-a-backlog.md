# `status` waited behind a clogged node's requests

**Found by** `TestAHolderThatReceivesSlowlyGivesItsLeasesAway`, about one run in thirty. For 15 s, `status` called the node with the slow link silent, and did not say that its link was clogged.

**Cause.** A node had one gRPC connection to each peer. It carried both the requests that the node passed on and the calls of operators' commands.
While a holder on a link of 200 kB/s lost its lease, its peers and its client queued about 3.5 MB of requests for it. Those were soon answered elsewhere,
but their bytes still had to cross the link, which took up to 19 s. The call for the node's report waited behind them, and is given 2 s.
A revocation and `upgrade finalize` used the same connection.

**What we got wrong.** We had [twice blamed catching up](a-window-silences-a-slow-peer-again.md), and judged each change by whether the test passed. At this rate of failure
that proves nothing. Two traces showed the cause in a passing run: the bytes of each TCP connection on the link, and the result of each `status`.
Every run had the bug, and the test failed only in its tail.

| | Runs | Failed | Calls of `status` that missed the node, in each run |
|---|---|---|---|
| Before | 32 | 1 | 1 to 6, and 2 or 3 in most |
| After | 42 | 0 | None |

**Fix.** Operators' calls between nodes have a connection of their own, which is opened at the first such call. Nothing changes on the wire.

We did not drop the queued requests. That means resetting a connection, which would make the outcome of every other write on it unknown.

**Test.** `TestAnOperatorsCallPassesABacklogOfRequests`.

**Cost.** One more connection from a node that an operator has asked to each of its peers.

**Also seen.** With twelve clusters on three cores the test failed in eight runs of ten. In the one that we read, the node was never found clogged, since a node that is
short of CPU [accuses nobody](../judged-by-work.md#not-covered). That is still so.
