# Over gRPC, a large put on a slow link never finished

**Found by** an independent test of the clients, by a model.

## How it showed

At 280 kbit/s, a put of 1 MiB failed after 17 s with etcd's client and the keepalive that the docs recommend. With the Go client over gRPC it failed
at its deadline of 100 s, and that client opened about 400 connections. In plain frames the put took 32 s. No data was lost.

## Cause

grpc-go pings when it has read no frame for 10 s, and closes the connection unless some frame arrives soon after. The ping waited in the socket behind the put.
The node had nothing to send meanwhile: gRPC updates a window only when a quarter of it is used, which is 1 MiB of a stream's.

The node's keepalive had the same fault with a long reply to the Go client, after 40 s. Calls between nodes use the same settings.

## Fix

Every gRPC connection of ours is wrapped, at both ends (`internal/net/rpc/audible.go`). An end that has read 4 KiB and has written nothing for a second
sends an empty frame of an unassigned type, which HTTP/2 requires a receiver to discard. grpc-go counts any frame as a sign of life, so etcd's client
needs no change. The wrapper follows the frames that gRPC writes, so that it never puts one inside another, or inside a block of headers.

These were ruled out by reading grpc-go, and not built:

- A shorter keepalive on the node sends nothing, since the node is reading frames all the while.
- A ping in place of the empty frame must be answered. The answers would pile up behind the put, and gRPC stops reading while it owes many.
- Small windows bring frequent updates, but limit every long link's throughput.

The first version of the test passed with only the node's half of the fix, because the link still delivered the reply after the node had closed
the connection. It now also checks that the connection is open.

## Result and cost

On five real nodes at 280 kbit/s, in one run, both puts took 32 s. The Go client opened 5 connections, against 405 before.

A connection carries at most one more frame of 9 bytes a second each way. Each write takes a lock, reads the clock and walks its frames' headers.
That CPU was not measured.

A long reply to a client that is not ours still depends on that client's window updates. With gRPC's default windows they are frequent. With large
fixed ones, a reply that needs more than 40 s can lose its connection to the node's keepalive. An independent test of this fix, by a model, found that
grpc-js counts only a ping's answer, so its uploads are not spared. Both are open as `keepalive-on-slow-links`, and no fix was tried.
`TestTheNodesKeepaliveSparesALongReplyToAClientWithWideWindows` shows the first.

## Test

`TestKeepalivesSpareALongMessageOnASlowLink` and `TestWhenAFillerIsSent` in `internal/net/rpc`.
