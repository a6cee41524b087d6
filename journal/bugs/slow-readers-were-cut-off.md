# Slow readers were cut off as stalled

**Found by** an independent test of [the quotas](../quotas.md), by a model. It was their regression, and is in no release.

**How it showed.** Of eight clients that each read a list of 18 MB at 300 KB/s, five were disconnected, though nobody else was waiting. So were 21 of 40 feeds that read as fast.

**Cause.** Progress was counted when a write returned, and Linux wakes a blocked writer only once a third of the socket's buffer is free. The tests ran on pipes in memory, which have no such step. And memory for unary calls counted as short whenever it was in use.

**Fix.** Progress is what the peer has acknowledged, by `TCP_INFO`. That memory is short only if the node has also refused a request in the last 10 s. All eight lists are now answered, and none of the 40 feeds reported an error, in one run each.

**Cost.** A system call four times a second for each transfer that is awaited. A stalled caller goes 3 s after the first refusal, and not before it.

**What remains.** Slow feeds keep their caller's share. Beside those 40, two prompt feeds of the same caller had 230 of their 296 changes 20 s after the last write.

**Test.** `TestALinkMovesAsItsPeerReadsThoughNoWriteHasReturned` in `internal/gateway/quota`.
