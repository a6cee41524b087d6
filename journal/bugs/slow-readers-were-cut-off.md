# Slow readers were cut off as stalled

**Found by** an independent test of [the quotas](../quotas.md), by a model. It was their regression, and is in no release.

**How it showed.** Of eight clients that each read a list of 18 MB at 300 KB/s, five were disconnected, though nobody else was waiting. So were 21 of 40 feeds that read as fast.

**Cause.** Progress was counted when a write returned, and Linux wakes a blocked writer only once a third of the socket's buffer is free. The tests ran on pipes in memory, which have no such step. And memory for unary calls counted as short whenever it was in use.

**Fix.** Progress is what the peer has acknowledged, by `TCP_INFO`. That memory is short only if the node has also refused a request in the last 10 s. All eight lists are now answered, and none of the 40 feeds reported an error, in one run each.

**Cost.** A system call four times a second for each transfer that is awaited. A stalled caller goes 3 s after the first refusal, and not before it.

**What remains** is `slow-reader-looks-stalled`. In one of two later runs, 13 of 60 feeds that read at 100 KB/s were still cut off. The cause of that run's shortage [is gone](slow-feeds-ended-prompt-ones.md), but another shortage can do the same, because a receiver reopens a full window in steps that grow with its buffer. On plain loopback sockets read at 100 KB/s, the acknowledged bytes rose every 1 s with a buffer of 128 KiB, every 2 to 3.5 s with 1.9 MB, and every 5.7 to 6.5 s with 9.3 MB. Between steps, that count cannot tell a slow reader from a stopped one. A longer limit was not tried: stopped readers would then keep their memory for most of the 10 s that others wait.

**Test.** `TestALinkMovesAsItsPeerReadsThoughNoWriteHasReturned` in `internal/gateway/quota`.
