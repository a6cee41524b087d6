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

## Pages that overlapped

On [1,005 nodes](a-thousand-nodes.md#1005-nodes), busy new clients failed their first requests after 10 s. We had put that down to the size of a region's routes, but those fit in 145 pages.
A page began at the key that was missed, so it left the part of the gap before that key, and ran on into routes that were known. Each gap took several pages, and the oldest request had no precedence.

Every other page now begins at the start of the gap. Always doing so would crawl through another region's routes before it reached the key.

| The real loader and table, with 160 new requests for each page | Pages | The longest wait, in pages |
|---|---|---|
| From the key | 607 | 567 |
| From the key and the gap's start in turn | 240 | 230 |

A request now times out if a page takes 43 ms, where 18 ms was enough. That cause fits the failures, but the pages of that run were not timed. Each page also repeats the list of all 1,005 nodes.

## What a client costs

Six nodes with TLS and 6,000 ranges had two cores, and the clients two others. Each client read four balances. Each row is one run of `test/bench/clients`, on a machine that other work had overloaded. Costs are for each client, over all nodes.

| Clients | Release of both ends | Failed | First answer: median; worst | Connections: made; left | Received | Nodes' CPU |
|---|---|---|---|---|---|---|
| 1,000 over 10 s | 0.4 | 0 | 72; 307 ms | 3.7; 2.2 | 116 kB | 7.2 ms |
| | 0.5 | 0 | 39; 258 ms | 2.8; 1.7 | 72 kB | 7.4 ms |
| 1,000 together | 0.4 | 51 | 16.8; 17.6 s | 19.6; 5.9 | 181 kB | 33.5 ms |
| | 0.5 | 0 | 7.2; 9.8 s | 11.9; 5.5 | 89 kB | 14.3 ms |
| 10,000 together, both ends sharing 30 busy cores | 0.5 | **4,546** | 16 to 31; 35 s | 10; 3.5 | 90 kB | 15 ms |
| 10,000 over 50 s | 0.5 | **It collapsed**, and had not ended after 100 s | | | | |

- **Memory.** With 4,700 connections a node had about 90 MB more of live heap and 48 MB of stacks, which is 30 kB each. After the crowd of 10,000 the nodes had grown by 175 kB for each client, garbage included.
- **An idle client's CPU** was lost in the noise, which is 0.2 ms a second at 1,000 clients. It closes its connections within two minutes.
- **Routes.** A quiet client loads one page of 64 kB, whatever the cluster's size. That is most of what it receives.
- **Handshakes** were 55% of a node's CPU in the collapse. The key exchange was half of that.

**The target is missed: 10,000 that start together did fail, on six nodes, and 100,000 were not tried.** What stands in the way:

1. **A crowd's cost doubles just when the nodes are short of CPU.** A client takes a queued handshake for silence, and dials four times as often. So 100 new clients a second were easy for two cores, and 200 never recovered.
   A node would have to say that it is alive and busy before the handshake, which changes the protocol.
2. **The addresses given to `Dial` take the whole crowd**, however many nodes there are. Each client makes at least one handshake there, and under load begins one at every address. 90 nodes help only if the clients' lists differ, or name a balancer.
   The run that failed nothing had 500 clients for each core. At that rate 10,000 need five whole four-core machines, and 100,000 need fifty.
3. **Light clients do not share frames.** 100,000 would each send four requests a second, too few to count as busy or to earn a holder a connection. Most requests would go through a second node, each in a frame of its own. That load was not measured.
4. Memory and connections are not in the way. 100,000 clients with three connections each give each of 90 nodes 3,300, and 100 MB. A node takes 16,384.

Putting off a quiet client's first page while the nodes are slow would save one connection in twelve. It was not built, since it would be one more rule about lateness.
