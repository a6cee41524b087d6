# Slow readers were cut off as stalled

**Found by** an independent test of [the quotas](../quotas.md), by a model. It was their regression, and is in no release.

**How it showed.** Of eight clients that each read a list of 18 MB at 300 KB/s, five were disconnected, though nobody else was waiting. So were 21 of 40 feeds that read as fast.

**Cause.** Progress was counted when a write returned, and Linux wakes a blocked writer only once a third of the socket's buffer is free. The tests ran on pipes in memory, which have no such step. And memory for unary calls counted as short whenever it was in use.

**Fix.** Progress is what the peer has acknowledged, by `TCP_INFO`. That memory is short only if the node has also refused a request in the last 10 s. All eight lists are now answered, and none of the 40 feeds reported an error, in one run each.

**Cost.** A system call four times a second for each transfer that is awaited.

**Test.** `TestALinkMovesAsItsPeerReadsThoughNoWriteHasReturned` in `internal/gateway/quota`.

## Acknowledgements come in steps too

In a later run, 13 of 60 feeds that read at 100 KB/s were still cut off. A receiver reopens a full window in steps that grow with its buffer. On loopback sockets they were 95 KB with the default buffer, and up to 660 KB with buffers of 2 to 9 MB. At 100 KB/s that is over 6 s with no sign of life.

**Fix.** A connection whose socket has bytes waiting gets 9 s in place of 3. Once it has taken a step, it gets the time that the slowest allowed reader would need for another, up to 51 s. A client that stops reading a gRPC stream leaves nothing waiting in the socket, and still goes after 3 s.
With readers of 34 MB lists at 100 KB/s, buffers of 8 MB and another caller being refused, the four that held the memory were all cut off before. None was afterwards, in two runs of 30 s.

The first version asked for bytes unsent and none in flight, and still cut off one reader of four. A full buffer drops segments, which are then in flight again.

**What no fix can tell apart.** Until its first step, a slow reader sends exactly what a paused process does. With a buffer of megabytes and under about 70 KB/s, that step takes over 9 s, and the reader is cut off if others need its memory just then.
Allowing 30 s would spare it, but every paused client would then outlast the 10 s for which others wait. A paused client is the common case, since a buffer grows that large only for a reader that has been fast. The manual states the rule.

**Cost.** A paused process keeps its memory for 9 s. Slow readers that used to be cut off now keep theirs until they have finished, and others' large requests wait or are refused meanwhile.

**Tests.** `TestASteadyReaderWhoseKernelAcknowledgesInStepsIsNotCut` and `TestAReaderThatStopsIsCut`.

## A stalled caller went late

The first fix counted a stall only from the first refusal, so two tests of stalled callers had to allow 8 s where they had allowed 4. The stall now counts from its start, and the caller goes at the first refusal after 3 s. Both tests allow 4 s again.
Where others wait for the memory and are not refused, the shortage must still last 3 s, since most pass at once.
