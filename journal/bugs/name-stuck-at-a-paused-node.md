# A name with several addresses failed while its first node was paused

**Found by** an independent test of clients, by a model.

## Cause

A dial went on to the next address only if the connection was not accepted. A paused process's kernel accepts it.

## Fix

Only the caller knows whether a node has answered, so it now says at which address a dial should start. The client's lookups race the next one after
250 ms. gRPC is given one entry for each address, and races them itself. We did not rotate every dial, since a host with one dead address would then
cost 250 ms on every other connection between nodes. Nor did we give callers the bare addresses, since TLS needs the name.

## Test

`TestANameWorksWhileItsFirstNodeIsPaused` in `test/faults`.
