# Client routing

Two figures depend on the client: the worst wait when a node fails, and CPU for each request. The cluster is meant to
have a new holder about 1.1 s after a failure, so routing may add 400 ms. Unless stated, figures are from the benchmarks in
`client`, which put real servers and routers in front of fake stores on loopback, on a busy 32-CPU virtual machine.

## Leaving a node

A paused process, a stalled disk and a cut all leave the connection open, so TCP is no help. A timeout for each request
cannot tell a dead node from a request that is parked or slow. So liveness belongs to the stream: a working node sends a
frame every 100 ms while it owes answers, and the router leaves after 300 ms without one.

The request then waits at another replica, which forwards it when there is a holder. The client thus need not poll for
the election. That replica names the dead holder for a while yet, so forwarding goes through the node's own router, which
leaves the holder by the same rule and asks the store again.

Worst wait in 10 trials of 2,000 writes a second, with no delay on the links (`-bench Failover -benchtime 10x`):

| The holder is | New holder after | Worst wait |
|---|---|---|
| Silent | 1,100 ms | 1,200 ms |
| Killed | 1,100 ms | 1,129 ms |
| Working, and never answers | 1,100 ms | 1,107 ms |
| Moving its lease | 250 ms | 262 ms |

Rules that came from thinking through faults, and were not measured against alternatives:

- **Not every frame is a sign of life.** A stalled node still sends refusals, which would keep a client there for ever.
  Such frames are marked `stalled`. With the mark ignored, the test for this runs into its 15 s deadline.
- **An attempt that was left is still listened to.** Otherwise a request that takes longer than the timeout is never
  answered.
- **A node that returns is not believed to hold what it held.** It may not know the holders yet, and would park requests
  for a second. Each of its ranges goes once through another replica.
- **The node's own store is behind a stream too.** A read runs on the goroutine that submits it, so a plain call would tie
  the caller to a stalled disk.
- **The remains of a split route stay in the cache.** The other half starts on the same nodes, and the directory may be down.

## A region that is cut off

Its nodes hear each other, so they count as working, and clients still reach them. Requests waited about 3 s where the
leases took 1.4 s. The suspect was the price of retries. A trace of every slow request showed this instead:

| ms | One of the slowest posts |
|---|---|
| 0 | Sent to the holder |
| 749 | The holder has lost its majority, and says so. The client goes through the other replica in that region |
| 2,094 | That replica at last refuses. It still heard the holder and named it, so its router had asked the two in turn |
| 2,196 | Answered in another region, where the lease had been for about a second |

A forwarded request now goes back to its sender when a holder that works cannot serve it. A holder that is silent or
stalled is another matter: its successor is probably near, so the request still waits at the replica.

`go run ./test/bench/failover --parts loaded --kinds region-cut --ranges 900 --rate 8000 --trials 3 --hold 3s --watch 1s`, with
nine nodes and the client on four cores, run alternately:

| Seed | | Last lease | Worst wait | Requests over 1 s |
|---|---|---|---|---|
| 1 | Before | 1,505 ms | 2,311 ms | 5,852 |
| 1 | After | 1,409 ms | 1,422 ms | 403 |
| 2 | Before | 1,458 ms | 2,399 ms | 6,661 |
| 2 | After | 1,437 ms | 1,544 ms | 445 |

In two trials each at 4,000 a second, a kill, an isolation, a stalled disk and a drain were no slower.

Credit probably made it worse at full load. A copy after 1 s was the only other way out, and past the first 409 copies a
request stayed until the forwarding gave up, after 2 s. That adds up to about 3 s, which these small runs did not reach.

## Retry storms

Backoff alone is not enough. Against a node that refuses everything for a second, 10,000 requests were sent 50,589 times.
Retries after an overload, and second copies of slow requests, now spend credit that results earn. The same test holds
them under 20,000. Redirects and retries after silence have a reserve as large as a failover needs.

That makes three accounts of one kind of credit, and no two can be joined. [Recovering from overload](recovering-from-overload.md)
has what happened when reroutes were free, and when copies drew on a node's account. Copies that drew on the reroutes'
reserve could number 65,536 in place of 409, all sent to a cluster that is already slow.

## Batching

A frame costs the server about 190 µs of wake-ups here, and a request in a full frame about 5. Medians of three runs with
`GOMAXPROCS=2`. The open loops have one write in five, answered every 5 ms.

| | Send what is queued | Sleep until 1 ms after the last frame | The same, but wake early |
|---|---|---|---|
| Server µs at 4,000 a second | 190 | 79 | 83 |
| Server µs at 20,000 a second | 50 | 19 | 19 |
| Server µs at 100,000 a second | 10 | 6 | 8 |
| Median read at 20,000 a second, µs | 365 | 1,346 | 1,314 |
| 8 closed-loop callers, requests a second | 23,800 | 7,500 | 15,000 |
| 256 closed-loop callers, requests a second | 156,000 | 104,000 | 161,000 |

Both waiting forms wait only while answers are outstanding, so a lone caller is never delayed. I expected that to protect
closed-loop callers too. It did not: they fall into two groups, and each slept for the other. The last form ends the wait
when no answer is outstanding or 32 requests are queued. It was chosen because real traffic is open-loop, and 1 ms of a
5 ms budget buys more than half the server's cost. A few closed-loop readers still lose a third.

This helps only above about 1,000 requests a second on one stream. Many small clients still pay for a frame each.

## A wrong cluster at a known address

Parallel tests failed with sums one too high. A killed node's port had gone to another test's cluster, and a retry was
applied there. The tests now keep their ports. The product had the same gap, so a client's calls name its cluster, and
the nodes of any other refuse them unread.

## Loading the directory when dialling

A new client's misses in one gap share a lookup, so it filled its cache in about five lookups in a row.
With 12,000 ranges its first requests waited 400 to 680 ms, which failed the 400 ms limit of a test that
began with the traffic. More lookups at once would have saved only some of those rounds, and was not
built. `Dial` now loads the directory, waiting at most 3 s, and that test's worst wait is 300 to 320 ms.
One-off commands opt out.
