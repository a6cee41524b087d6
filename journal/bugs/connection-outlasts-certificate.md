# A connection outlasted its certificate

**Found by** a review of the journal and documents, by a model.

## How it showed

An open connection could still write 70 s after its certificate had expired, or its authority had been replaced, and until the node restarted.

## Cause

Certificates were checked only in the handshake.

## Fix

The endpoint keeps the verified chains of each connection, accepted or dialled, and each second closes those that have expired or whose
authority is no longer trusted. The HTTP port checks each request, and ends a page that streams. A greatest age for connections would have
been simpler, but breaks good connections all the time, and etcd's clients cannot repeat a write safely.

The cost is that a connection which was opened before a renewal breaks once, when the old certificate expires or its authority is removed.
That pause was not measured. A client still checks a node's certificate only when it connects.

## Test

`TestAConnectionEndsWithItsCertificate` in `internal/net/transport`, and `TestAnOpenHTTPConnectionLosesItsRightsWithItsCertificate` in `internal/node`.
