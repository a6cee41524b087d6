# Slow, lossy and silent links

Four faults of the network each cost far more than they should have. The lab could show only two, since its wrappers lose no packet and resolve no name.
The kernel that we test on has no netem, so `TestOverTheKernelsTCP` gives each node a namespace and a TUN device, and carries the packets itself.

## Large entries

At 1 MB/s, an entry of 1 MiB held up the frames behind it for a second. Peers fell silent, the next leader sent it again, and on 6117f8f the put
had not ended after two minutes. A connection of its own for heartbeats is not enough: frames must still show progress, and other ranges share them.

| Option | Verdict |
|---|---|
| Cut the one queue of messages into pieces | Headers pass, but every range waits for the entry. Not built |
| A third connection, for large messages | TCP would fill the link's buffers, which delays the other two. Not built |
| Pieces by range, under a window that follows the round trip | Chosen |

The ordinary window could not be used. It starts at 256 KiB, which is a second on a lossy link, and it stays at whatever size a better day gave it.
A range's later messages stay behind its large one, since a follower would reject them and the leader would send the entry again. That includes its
renewals, so pieces that move count as a sign that the range is not stuck. They extend no lease.

| | The write | Another range's worst write | Lease changes |
|---|---|---|---|
| 1 MiB at 1 MB/s | 1.12 s | 180 ms | 0 |
| 7 MiB at 600 KB/s | 13.1 s | 320 ms | 0 |
| Eight of 1 MiB, real TCP with 1% loss, three runs | 14 to 16 s | 300 ms | 0 |

6117f8f failed the last row in three runs of three. Our first form of that test passed on it, for two reasons: the machine's congestion control was BBR,
which ignores loss, and three puts were too few to be sure of leaving slow start. The test now asks for CUBIC, and sends eight.

The price is a few round trips for a large entry on a fast link, while the window opens.

## Silent connections

`TCP_USER_TIMEOUT` had been the only guard, and a proxy that acknowledges bytes defeats it. The store's own verdict of silence would not do either, since it
cannot say which of four connections is dead. So each connection has pings, which ride on frames and need no timer.

Closing a silent connection at once would turn a cut in one direction into a cut in both, because a new handshake needs an answer. So the old one is used
until a new one is ready. With the connections of three nodes in five dead, the next write committed after 1.39 s.

## Names

A dial had 3 s, and a lookup past one silent server takes 5. A longer limit would have cost every failover 5 s. Now the lookup runs apart from the dial, which
uses the last good answer after 50 ms. After a cut of 4 s that lost every connection, a write committed 0.54 to 0.77 s after the heal, in three runs.
6117f8f committed none in the 4 s allowed. A new client took 5.2 s.

## Nodes that cannot serve

Only a closed connection sends etcd's client elsewhere. But operators need exactly those nodes, above all to recover from a lost majority, and a node cannot see what
a connection is for before it has accepted it. A marker from every command would break proxies that speak only HTTP/2, and older nodes. So our programs send one only
after a plain connection has been closed.

Readiness had asked only whether any peer was heard, which is true in a region that is cut off. It now asks whether any range has a majority.
