# Closing the Node.js client ended the caller's process

**Found by** an independent test of the clients, by a model.

## How it showed

`close()` with a call in flight led to an uncaught `Channel has been shut down`. The caller never learnt which posts to repeat.

## Cause

The call's timer went on, and sent the next copy on a closed channel, outside the promise.

## Fix

`close()` first ends every open call with `outcome-unknown`, and a later call gets the same. It costs one entry in a set for each open call.

## Test

`examples/node/ledger.test.js`. Its first form passed without the fix: a channel that has never connected does not throw, and the call only timed out.
It now makes one post first.
