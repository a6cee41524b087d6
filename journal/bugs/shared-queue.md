# One caller's flood delayed other callers of `KV.Do` and etcd's API

**Found by** a review of the journal and documents, by a model.

**How it showed.** With 576 calls of one connection waiting at a node that is short of CPU, a call from another connection waited for all of them.

**Cause.** Streams are served in turn. But a node routes all its unary calls, and all that it forwards, through one stream to each holder, so there they were one client.
They also shared the memory for small calls and the router's credit for retries, so a flood got the others refused.

**Fix.** The node that a request first reaches names its connection in `Request.caller`.

- The holder serves a stream's callers in turn, within the stream's own turn, and gives each its own share of memory. Only nodes are believed, since a client could claim to be many.
- A connection that holds little has spare room for small calls, as it had for large ones.
- The router holds new requests back only for callers that are being refused.

On five node processes, a lone caller counted 1,300 keys through one node, beside a flood of the same call. The machine was overloaded by other work too. One run each:

| Flood | Before | After |
|---|---|---|
| 4,000 calls open on one connection | Median 122 ms, worst 1.76 s | Median 14 ms, worst 160 ms |
| 4,000 on each of eight | Median 2.7 s, and one of three was refused | Median 358 ms, and none of 16 was refused |

**Not chosen.** A stream for each caller would multiply the frames between nodes. Taking turns in the router would need a window on each holder, which costs throughput across regions.

**Cost.** Five bytes in each request between nodes. Small calls take a lock when they arrive, and may hold an eighth more memory.

**Tests.** `TestACallDoesNotWaitBehindAnotherConnectionsFlood` and `TestOnlyANodeMayNameARequestsCaller` in `internal/gateway/server`,
`caller_test.go` in `internal/admission`, and `TestEachCallerOfANodeHasItsOwnWindow` in `internal/gateway/router`.

**Many connections.** At first the spare room went to whoever came first, so a few flooding connections filled that too. Now each takes at most a fifth
of what is left of it, as a switch's ports share its buffer, and each may always have one small call. A request is also charged as its bytes arrive, in pieces
that double from 32 KiB, so a length that is announced and never sent takes next to nothing. `TestManyCallersThatFillTheirMemoryLeaveRoomForAnother` has up to 1,000 floods.
A caller that really sends most of several huge requests, and then stalls, still keeps other large calls out until it disconnects.
