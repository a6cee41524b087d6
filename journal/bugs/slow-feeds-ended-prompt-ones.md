# Slow feeds stalled their caller's prompt feeds, and then ended them

**Found by** an independent test of [the quotas](../quotas.md), by a model. It was a regression of [the feeds' budget](feeds-had-no-budget.md), and is in no release.

**How it showed.** One caller had 60 gRPC feeds that read at 100 KB/s and two that read at full speed, while values of 1 MB were written. Both prompt feeds fell behind, and ended with `RESOURCE_EXHAUSTED` for the 128 MiB for gathering changes. The manual named only a limit of 256 MiB.

**Cause.** A feed claimed room for a response from each source node, though it delivers one at a time. A slow consumer kept all those claims, at 10 s a response, so the slow feeds used up their caller's 96 MiB.

**Fix.** The calls of a feed take turns, so it has one claim at a time however many nodes there are. The wait for a turn never ends a feed, and is not a shortage for which readers are cut off. Each row is one run of 50 s on five nodes, on a busy machine:

| Slow feeds | The prompt feeds' events before | After |
|---|---|---|
| 60 | 112 of 364. Both ended, as did 24 slow feeds | 424 of 424, and no feed ended |
| 60, with windows of 4 MiB | 25 of 392, and both ended | 394 of 394, and no feed ended |
| 120 | Not run | 158 of 396, and no feed ended |
| 120, with windows of 4 MiB | Not run | 188 of 396, and both ended |

With 120 paused consumers, the largest node still reaches only 1,061 MiB.

**Cost.** A feed fetches responses of over 32 KiB from one source at a time, so it may catch up more slowly from far regions. A source that hangs just after it has announced one holds up the feed's other large responses until its call is given up, which can take 1 s and another for each 64 KiB. Neither was measured.

**What remains** is `slow-feeds-fill-a-share`. Once one response for each slow feed fills the share, prompt feeds wait again, and can end. Sharing one copy of a change among feeds would raise that limit. Waiting without a limit would only hide the stall. Neither was built.

**Test.** `TestSlowFeedsLeaveRoomForAPromptOne` in `internal/gateway/follow`.
