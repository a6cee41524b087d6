# Cold clients

Twelve load machines that started together on 90 nodes failed two million requests while the nodes were three quarters
idle. A new client read the directory 512 ranges at a time, each page through the directory's one holder, and a request
with no route waited for its page. From 75 ms away `Dial` took 2.9 s at 12,000 ranges. The lab hid this, since it
delayed no client.

## What changed

- **A request with no route goes to a node.** The node passes it on with its own router, and the answer carries the route.
  That node gives up at an overload and after 2 s, so only the client retries, and pays for it with its credit.
- **Every node mirrors the directory.** A region's nodes form a tree with a fan-out of eight, and only the root reads
  the directory. A thousand nodes reading 1.3 million entries each would have been 130 GB through one holder. The mirror
  is the node's router's own table, so clients also get the holders that the node has seen for itself.
- **A client loads one page at a time,** starting at its latest miss. That bounds its cost to a node, and puts its home
  region first without its having to know the placement rules.
- **Routes have no pointers.** Blocks of 64 share their keys' prefix, and only the hint of who holds the lease changes in place.

| Measured, on a busy 32-core virtual machine | Before | After |
|---|---|---|
| Memory for each route | About 250 bytes | 34 bytes: 44.8 MB for 1.3 million (`TestRoutesOfTheLargestClusterFitIn50MB`) |
| From `Dial` to the first answer in the west, 12,000 ranges, a random order of five addresses | 2.9 s for `Dial` from 75 ms away | 50 to 110 ms (`TestNewClientsDoNotWaitForTheDirectory`) |
| Encoding, decoding and merging 120,000 routes | 1.0 s of the nodes' CPU, extrapolated | 0.11 s for both ends (`BenchmarkCopy`) |
| Finding a route among 120,000 | | 0.5 µs (`BenchmarkFind`) |

The first answer does not depend on the number of ranges, but was not measured above 12,000.

## Set aside without a race

| Idea | Why not |
|---|---|
| Immutable pages, with a tree of corrections on top | A lost region corrects a third of all routes at once |
| End each page at the next route that is known | Routes learned from answers cut the gaps into thousands of tiny pages |
| Fill a node's cache only on demand | The first client of each node would wait for the directory, and the cache would go stale where the node has no traffic |
| Send requests with no route by `KV.Do` | They would not share frames, just when a busy client has the most of them |

The table keeps the newer route key by key. The tree that it replaced refused a descriptor whole if any newer one
overlapped it, which left gaps where the older route would have led to a replica that knew better.

## Crowds

`test/bench/clients` dialled 1,500 clients at once, with TLS, at six nodes on two cores with 24,000 ranges. **All failed**, in both runs. Each had made 31 connections, and cost the nodes 62 to 66 ms.

We had expected the routes to be the cost. Loading only one page until a client is busy cut the connections to 18 or 19, and 975 and 1,410 still failed. The loop was in the handshakes.
All were runnable at once, so the nodes seemed silent and refused lookups for want of CPU, and each client then dialled other nodes.

| Change | Why |
|---|---|
| A node starts one handshake at a time, after all else that is runnable | Heartbeats and requests no longer queue behind a crowd |
| The order is random, and a waiting handshake ends when its caller hangs up | A client that has dialled six nodes is served by one, and leaves the others before they have spent anything |
| A lookup of one cached route is never refused for load | It costs far less than the connection did |
| A page that nothing waits for is left to its node for 3 s | It was asked of another every 300 ms |

With the first three, 600 clients and the nodes on one core, none failed. The median had its first answer after 2.4 s and the last after 5.7, and each cost the nodes 11 ms. Without them `Dial` failed, and the run had not ended after 25 s.
That is one run each, and 600 a core is like 10,000 on four machines. With 1,500 clients that themselves shared two cores, 219 still failed. 10,000 were not tried.

`Dial` still connects to each of its addresses within 120 ms if none answers, and a client made 13 connections in all. Slowing that would make it miss the nearest node, or wait for a paused one.
Handshakes of gRPC and HTTP do not take turns.

A client that has proved busy loads ahead as before. Otherwise its last gaps would never get enough misses to be filled, and their requests would have a second node to depend on in a failover.
