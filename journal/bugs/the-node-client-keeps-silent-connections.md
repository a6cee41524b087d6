# The Node.js client kept connections that had gone silent

**Found by** an independent test of the clients, by a model.

## How it showed

Once a proxy dropped the bytes of its open connections, every call timed out for good. The client also lacked `TrialBalance`, and refused a merchant that `ListAccounts` had returned.

## Cause

It sent no keepalive pings, and its table of requests was incomplete.

## Fix

It pings every 10 s. A ping may take as long as a call, since grpc-js would otherwise drop a connection during a slow upload. So a silent connection is replaced within 25 s.

## Tests

The last two of `examples/node/ledger.test.js`.
