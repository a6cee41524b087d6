# The client's CPU, and one request for identical reads

## The problem

The client and the load generator took 55 to 90 µs a request, and the target is half. Figures are from a 32-core AMD EPYC virtual machine, with five nodes,
TLS, and 22,000 `day` requests a second. The busy merchant is 25,000 a second from one client.

## Where the time goes

Each column is one profile of 5 s.

| Share of the process | One client, 53 µs | 48 clients, 88 µs |
|---|---|---|
| Sockets and TLS | 20% | 38% |
| Waking threads and finding them work | 30% | 15% |
| The rest of the client and the ledger | 35% | 37% |
| The generator's schedule, checks and figures | 15% | 10% |

So the generator's own work is 8 or 9 µs, and it causes part of the wake-ups. With 48 clients a connection carries 93 requests a second, so each
request has a packet to itself, and writing one on loopback takes 15 µs. No function in the remainder has over 5%: it is slow because its caches are cold.

## What changed

| Change | Gain by itself |
|---|---|
| Identical gets share a request until it is sent | The busy merchant's holder gets 11,700 requests a second, and not 28,400. It took 1.29 cores against 1.34, in one run each. The client's CPU did not change |
| A loaded route names the replica that campaigns first | It had named the first of the two at home, so every client was redirected once for half of all ranges. With 48 clients in their fifth to ninth second, nodes sent 1.04 frames a request, and not 1.14 |
| Messages are allocated with their wrappers and keys, a call's channel is used again, and entries' numbers are parsed by hand | Not separated from the noise |

A read joins only a request that has not been sent, so the answer is read after it began. Sharing is done in the router, which knows that moment. The ledger
does not, and would have had to hold balances back as it does [lists](busy-lists.md). If the first call fails, the others go on alone, since its context may be the cause.
Nodes do not share the reads that they forward: the copies of a large value would escape their budget for memory.

## Together

Three alternating runs, with other clusters on the machine's other cores.

| µs a request | Before | After |
|---|---|---|
| 48 clients | 94, 89, 90 | 87, 86, 85 |
| One client | 61, 60, 62 | 58, 62, 62 |
| The busy merchant | 32, 31, 31 | 31, 29, 33 |

**The target is missed.** The wrong guess was that work for each request mattered most. Removing 59% of the busy merchant's requests saved its holder only 4%, and its client nothing.

## Fewer packets

A gap of 1.5 ms between frames, and not 0.5 ms, halved one client's packets and took it from 57 to 50 µs, in one run each. But the nodes' CPU stayed at 158 µs, a balance's
median rose from 1.2 to 2.5 ms, and its p99 from 4.9 to 5.5 ms, which is over its budget. So `frameGap` stays. No gap within that budget helps 48 clients.

What is left is a goroutine for each call, and a wake-up for each packet. Calls that take a callback, on a client that polls its sockets as [a node does](driver.md), were not built.
