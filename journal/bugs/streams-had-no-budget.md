# Streamed requests had no budget, and stalled callers kept others out

**Found by** an independent test of the clients, by a model. The second half had been stated in the manual.

**How it showed.** One connection opened 48 streams and sent all but the end of 60 MiB on each. The node went to 2,990 MiB. Health checks and the Go client's frames were as free. Unary calls did have a budget, but a caller that stalled in a large request, or never read its results, kept that budget from everyone until it left.

**Cause.** gRPC read a stream's messages itself, before anything could count them. And nothing ever took memory back from a caller.

**Fix.** Every stream of the clients' server, health checks and frames now claim a message's length from one `quota.Inbox` of 128 MiB before they read it. One that has no room waits, and after 10 s ends with an error that names the limit. While others need the memory, a connection that holds some and moves less than 64 KiB in 3 s is closed. That applies to the inbox, to large unary requests and to unread results. [The design](../quotas.md) has the choices. The same 48 streams now take the node to 177 MiB.

**Cost.** A lock for each gRPC message over 8 KiB, each frame over 64 KiB and each frame of responses that is not sent by the driver. It was not measured. A client that is paused for 3 s while the node is short of that memory must reconnect.

**Tests.** `TestStreamedRequestsAreChargedToo`, `TestAnUnfinishedFrameCountsAndGivesWay`, `TestACallerThatStallsInALargeRequestGivesWay` and `TestACallerThatReadsNoResultsGivesWay` in `internal/gateway/server`.

A later test, by a model, saw slow uploads refused after 1.1 s with the name of the 128 MiB, where the manual said 10 s. They had met another limit, on the calls that may wait, which bounds what gRPC buffers for them. Its error and the manual now name it.

**Unread streams.** gRPC takes up to a stream's window of 4 MiB while the node is not reading that stream, and renews the connection's window at once. It has no hook by which to count those bytes. A smaller window would slow every far client, and a limit on streams for each connection would only take more connections. So the node now counts an upper bound. A stream that four reviews in a row find outside a read is charged all that its connection has received since it last waited, less its own messages, up to a window. A connection whose charge has no room in 512 MiB is closed, since ending one stream frees nothing while its caller does not read.
A timer that each read resets was dropped on paper, because a caller that lets one small message through each second would escape it. What arrives in the first second is not counted, and is bounded only by the network. `TestStreamsThatAreNotBeingReadShareALimit` shows the limit.
The first version charged each stream all of its connection's bytes, and closed a connection of 600 streams when it had sent only 35 MiB. An honest client whose watches waited out an outage could have met that, so a connection now counts for no more than it has sent.

**Also open.** Only a caller that has all but stalled is cut off. Three that move 32 KiB a second can hold 63 parts in 64 of a budget, and a fourth is then refused. [A limit on age](../quotas.md#the-choices) would have slow callers cut each other off for ever. That is `slow-callers-hold-memory`, which `TestOnlyCallersThatHaveStalledGiveWayToAPromptOne` shows.
