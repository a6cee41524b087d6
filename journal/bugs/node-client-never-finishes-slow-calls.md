# The Node.js client never finished a call that took over 750 ms

**Found by** an independent test of the clients, by a model.

## How it showed

With every disk slowed by 500 ms, a post took 1.0 to 1.3 s through one or three addresses. Through four or five, every post ended
as `outcome-unknown` after 15 s, and became about 60 writes on the way.

## Cause

A copy went to the next node every 250 ms, and with three in flight the oldest was cancelled. So none lived for more than 750 ms.
The recipe in the service's page had the same flaw.

## Fix

The interval doubles whenever as many copies have been cancelled as there are nodes. Two simpler rules were rejected on paper. Doubling at each
cancellation slows the search past a silent region. Always keeping the oldest copy fails if that one is at a paused node.

## Cost

None until every node has been tried.

## Test

`examples/node/ledger.test.js` posts to five servers that each take 1.2 s.
