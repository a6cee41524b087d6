# A call that needed a second of its client's link never ended

**Found by** independent tests of the client and of etcd's API, by a model.

## How it showed

A `Get` or `Put` of 1 MiB at 8 Mbit/s failed at its deadline of 15 s. So did eight audits at once at 200 Mbit/s, and small posts beside them.

## Cause

The client knew that a node worked only by its whole frames. A long frame, in either direction, looked like silence. After 250 ms the request went
to another replica, and then another, all over the same link. After 0.9 to 1.8 s the connection was dialled again, which threw the frame away.
And asking a node again dropped the earlier attempt there, so an answer that took longer than the wait between attempts never counted.

## Fix

The client counts each connection's bytes below TLS. Once a node has owed a frame for 100 ms, bytes that are still moving put off the silence, the
redial and the copies. Sent bytes count when the kernel says that they were acknowledged, since a socket can hold seconds' worth.

A paused node's kernel acknowledges bytes too, and must not hide it. So only one frame counts, of 64 KiB or more: the first since the node was
last heard, and only if it was sent as the silence began. Short frames, and frames that cross in 100 ms, are judged as before.

The first attempt at each node is now kept beside the latest.

Two other designs were not built. Waits that double by themselves still send several copies down the link first. A node could say that it is
receiving, but a gRPC server is shown only whole messages.

## Result and cost

The `Get` and the `Put` each take 1.1 s, with 1.1 MB on the link. The audits take 1.7 s, with 41 MB on the link for 41 MB of data.

A node that stops during a slow frame is left 250 ms after the bytes stop. The CPU that counting takes was not measured.

A slow upload still looks like silence if its bytes are taken at once, as by a proxy on the client's machine, or by the socket on a system other than
Linux. It is then copied as before. Connections between nodes are not counted.

## Test

`TestLargeValuesCrossASlowClientLink` in `test/faults`, `TestOnlyASlowFrameExcusesSilence` in `internal/gateway/router`,
`TestAnAnswerCountsAfterItsNodeHasBeenAskedAgain` in `client`, and `TestALongWriteShowsItsProgress` in `internal/net/meter`.
