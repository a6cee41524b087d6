# Unfinished handshakes took the places of clients

**Found by** an independent test of bad input, by a model.

## How it showed

With TLS, 4,400 connections sent one byte and showed no certificate. New clients and admins were locked out.

## Cause

A connection was counted as a client from its first byte. One that claimed to be a node's was not counted at all, so those could use up the node's files.

## Fix

A connection stays among the strangers until its handshake is over, whatever it claims to be, and a new stranger displaces the oldest. It becomes
a client only then. Strangers may also use the places that clients are not using, or ten thousand clients that reconnect together would
displace each other.

The original case had begun to pass before this fix, since our own commands had gained a larger limit than other gRPC clients. Those were still
counted in the old way. `tls.Config.VerifyConnection` looked like the place to admit a connection, but it runs before the caller has proved that it
has the key, and anyone can fetch a node's certificate. The cost was not measured. A flood that outruns a handshake by thousands of connections can still displace it.

## Test

`TestHandshakesTakeNoClientsPlaceAndAreBounded` in `internal/net/transport`.
