# Calls were read and decoded before any budget saw them

**Found by** an independent test of bad input, and a review of the journal and documents, each, by a model.

## How it showed

2,000 puts of 1 MiB at once on one connection took a node to 3.4 to 5.2 GB, against a limit of 256 MiB. 400 calls of 512 KiB, each a batch of
262,000 empty conditions, took one past 6 GB.

## Cause

gRPC buffers and decodes a unary request before its handler or any interceptor runs, and the budget was taken in the handler. It also counted
the encoded size, while an empty message of two bytes takes up to 200 once decoded.

## Fix

The KV, etcd and ledger services read their own unary requests, in `rpc.Receive`. It claims the announced length before it reads the body,
and counts and claims the parts before it decodes them. A refusal resets the stream, so the rest is dropped as it arrives. On a stream, a
large request is checked before it is queued. A call above its role is now refused before its body is read.

That left the same empty conditions free to come on 400 streams, which took a node past 6,150 MiB again: the goroutines took turns, and each
was partway through decoding. A stream cannot refuse a frame without leaving its other writes unknown, so it waits. Only two messages that
take 8 MiB or more to decode are decoded at once. The peak was then 805 MiB.

Other ways were considered and dropped. `InTapHandle` runs before the length is known, and a limit on open calls would refuse bursts of
small ones. Small flow-control windows cost a round trip for each large request. Pausing a connection's reads can deadlock, since its
calls' bodies are interleaved. So `Receive` uses two exported methods of gRPC's internal stream, which a later gRPC could remove: every
test of package `server` that makes a unary call would then fail.

The check of a large request was first put in package `admission`, whose tests rightly use requests that are large and nothing else.

On five local processes, the node's peak fell from 2,931 to 542 MiB for the puts, and from over 6,150 to 498 MiB for the empty conditions,
in one run of each. The cost in CPU was not measured. A stream's frames are still bounded only one by one, at 64 MiB each, and the health,
reflection and operators' services are not counted.

## Test

`TestCallsAreChargedBeforeTheyAreDecoded` and `TestALargeInvalidRequestIsNotQueued` in `internal/gateway/server`, and
`TestOnlyAFewCostlyMessagesAreDecodedAtOnce` in `internal/net/rpc`.
