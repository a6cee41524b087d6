# Dial ignored its context's deadline

**Found by** an independent test of the client, by a model.

## How it showed

A service set `Options.Timeout` to 250 ms, and called `Dial` with a context of 10 s. At 6117f8f that always failed when the first
address was paused, since the second was asked only after 300 ms. Asking an address every 10 ms made that case pass, and left its
cause: `Dial` still failed whenever no node could be reached within the timeout for requests.

## Cause

`Timeout` is documented to bound only a call whose context has no deadline. `Dial` and `Preload` applied it always.

## Fix

Both go through `Client.bound`, which leaves a context with a deadline alone. It costs nothing.

## Test

`TestDialKeepsToItsContextsDeadlineAndNotToTheTimeoutOfRequests` in `client`.
