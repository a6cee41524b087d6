# Over 1% of a flood's refusals can take more than a second

**Found by** a full run of the checks, in which `TestOverload/alone` failed. That run's output did not keep the assertion. This is the only one that
failed in repeats. **It is still open.**

## How it shows

In 16 runs the 99th percentile of refusals was 370 ms to 1.67 s, against a limit of 1 s, and two runs failed.

## Cause

Nearly every slow refusal is of a request that the client sent through another node, because the holder was silent or slow. A patched build showed
where the time goes: up to 400 ms in the queue of the node that forwards it, 200 to 600 ms until that node hears the holder, and 400 ms at the holder.
There the forwarding node is a new client, and so gets the long wait that is meant for a failover's burst. One such episode of 2,000 requests is 1% of a run's refusals.

## What was tried

A forwarded request also queued a second time at the first node, only to be handed to the router, and could be refused there because of that node's own backlog.
It no longer does (`TestAWriteForAnotherHolderWaitsForOneTurnHere`). That was the first guess at the whole cause, and it was wrong: 26 later runs, on a busier
machine, gave 290 ms to 1.31 s, and two failed. No gain could be measured.

A holder could deny the long wait to every client while it is refusing any. That would let one client's flood shorten the patience for all others, so it was not built.

With [windows](../windows.md), most refusals come as the request arrives. In two runs their median was 40 and 50 ms, and their 99th percentile 910 and 920 ms.
That is too near the limit to remove the mark, since a request that was admitted may still queue for 750 ms before it is refused.

## Test

`TestOverload/alone` keeps its limit, marked as expected to fail. It still fails outright if the percentile passes the 3 s after which its callers give up.
