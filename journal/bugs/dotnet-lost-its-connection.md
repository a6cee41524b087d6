# A .NET caller lost its connection on a healthy cluster

**Found by** reading the code against its callers' libraries, by a model.

## How it showed

On .NET 10, eight posts of eight failed with `PROTOCOL_ERROR` when each had 5 kB of data and followed 1.3 s of silence. Their outcomes were unknown.
With 3 kB none failed.

## Cause

The [fix for slow uploads](grpc-keepalive-ended-slow-uploads.md) sent an empty frame of an unassigned type as a sign of life. HTTP/2 tells a receiver to
discard such a frame, and we trusted the specification. .NET closes the connection. Idle time counted as silence, so no slow link was needed.

## Options

| Option | Verdict |
|---|---|
| Count silence only from the first byte of the message | It spares the healthy case, and still breaks .NET on a slow link. That is a narrower bug |
| Send the filler only to callers that say they are grpc-go | It needs the headers, which this layer does not decode, and a list of callers to keep |
| A ping | It must be answered, and the answers pile up behind the upload |
| **Widen the connection's window by one byte** | Chosen. Every HTTP/2 sender must handle that frame during every upload, and none answers it |

Only the last was built. The peer's window then grows by at most a byte a second more than gRPC knows of. grpc-go 1.85 does not hold a peer to the connection's window
(`trInFlow.onData` returns no error), and the window starts at 16 MiB, so it would pass 2^31 after 67 years.

## Test

`TestTheFillerIsAnOrdinaryWindowUpdate` reads the filler with an independent parser. The tests of slow links pass unchanged. A real .NET program was run by hand,
since CI does not install .NET: all eight posts got their receipts.
