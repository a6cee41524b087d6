# HTTP connections at the limit

## The problem

Past 1,024 connections a node closed the oldest, so that idle callers could not lock a probe out. It did so even in the middle of a call.
With 1,500 callers of one transfer each, 1,550 to 3,150 calls broke after they were sent, and 10,529 on crowded cores. Most of those transfers had applied.

## The design

The server counts the calls of each connection. At the limit a new caller waits, and the rest wait behind it in the kernel's queue. Meanwhile responses say `Connection: close`, and the connection that has been idle for longest is closed once that is a second.
A request that crosses such a closing is not run. HTTP/1.1 has no way to close an idle connection that rules the crossing out.

Refusing new callers would have locked probes out. Closing an idle connection at once would cut those whose first request has yet to be read.
The price of the second is that silent connections are cleared at only the limit's worth each second, so a flood above that rate delays probes.

The port also speaks HTTP/2, with TLS and without. Its clients often give no length, and such a request used to claim 4 MiB. Room is now claimed as it comes.
One goroutine checks all connections' certificates, where each had its own.

## Results

| What | Before | After |
|---|---|---|
| Broken calls, in three alternating runs | 2,961, 1,550 and 3,150 | 0 |
| Time to answer all 1,500 | 3.2, 1.5 and 2.2 s | 1.1, 1.1 and 1.2 s |

Those runs allowed 20,000 open files, and so 1,250 connections, which means that they did pass the limit.
The web server alone kept 19,000 plain connections in 438 MB, or 23 kB each, and answered two probes on each. That makes 755 MB at the limit of 32,768. More connections, and their cost with TLS, were not measured.
