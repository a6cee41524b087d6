# Paused feeds held memory without bound, and one caller could take every feed

**Found by** independent tests of stress and of the clients, by a model.

**How it showed.** 120 paused consumers and a few batches of 7 MB took a node past 2 GiB. Separately, one client's feeds could take all of a leaseholder's sessions, and another's trial balance then failed.

**Cause.** A session was charged a fixed 384 KiB, but a change can have 9 MiB, and each feed kept copies of it in the history's reader, in the source's response, at the gathering node and in gRPC. No limit had a share for each caller.

**Fix.** Each of a feed's limits is a [quota](../quotas.md), and a change counts at each stage of its way:

- A session claims the largest response before each step, and gives back what it does not use. Its reader drops a stretched buffer after each step.
- A node that gathers or relays a feed claims each announced response, and then asks for it with an empty request. The source sends nothing large beyond its credit until then. Counting alone would have left up to 4 MiB for each call in gRPC's window.
- A response counts until gRPC has written it.

A node names the caller for which it pulls, so that a caller has one share at a source through however many nodes. While others wait, a consumer that has stopped reading is disconnected, and resumes from its cursor. The same 120 consumers now take the largest node from 313 to 1,060 MiB, in one run.

A node of 0.3 ignores the empty request, and does not name a caller, so it is never waited for. Its own memory is as unbounded as before.

**Cost.** One caller's sessions take ten steps at a time on a node. Beyond a caller's first 48 feeds at a node, each has a window of 128 KiB for each source, so it catches up more slowly from a far region. Neither was measured.

**Tests.** `TestPausedFeedsShareABudget` in `internal/gateway/follow`, `TestPausedConsumersKeepWithinTheOutboxAndGiveWayToOneThatReads` and `TestEachCallerLeavesRoomForTheNext` in `internal/gateway/quota`, `TestOneCallersFeedsLeaveRoomForItsWatchesAndForOthers` in `internal/gateway/feedserver`, and `TestAReaderThatShedsALargeBufferGoesOnWhereItWas` in `internal/storage/history`.
