# A node that cannot keep up gives leases away

## The problem

On [ninety machines](ninety-machines.md), a few whose hosts withheld two of their four cores caused waits of 8 to 10 s, with no fault
injected. One answered no write for 14 s, refused 1,300 attempts a second, and kept all of its 1,321 leases. Three rules should have
helped, and each missed it:

- **Its heartbeats were on time**, so it was neither silent nor [degraded](bad-nodes.md). They have their own goroutines, so that a
  busy node is not taken for a dead one.
- **Its link was not [clogged](judged-by-work.md)**, since that rule excuses a node that is short of CPU.
- **Its utilization was low.** Load counts the requests that arrive, and since [windows](windows.md), callers keep their backlog
  to themselves. So its load fell from 2,200 a second to about 400, against a capacity that is never put below 2,500. It looked idle.

## Options

| Option | |
|---|---|
| Count stolen time against a node's capacity | Not built. Capacity was already at its floor. The wrong figure was the load |
| Have clients report their backlog as load | Not built. It changes the protocol, and etcd's clients and 0.2's would report nothing |
| Treat any node that delays requests as degraded | Not built. A hot merchant would be passed from node to node, and each would lose all its leases |
| Lower the capacity whenever requests wait, and let balancing act | Not built. Balancing moves about 100 leases a second, only those that are busier than average, and only within a region |
| A node that keeps delaying requests sheds the leases that others have room for | Chosen |

The node judges itself, by the count of requests that waited over 100 ms. It sheds once those have gone on for a second, provided that it
is short of CPU and most of its peers are under half of their capacity. So a flood, or a busy machine that all nodes share, moves nothing.

The cause is either the machine or the traffic, and the node tells them apart by its load. If that is like its peers', the machine is at
fault, and any lease may go, to another region if need be. If one range is most of it, the node keeps that range and gives the others to
its own region only.

## Reproducing it

Nine nodes had one core each, 12,000 ranges and 21,000 `day` requests a second. One process that asked for 75% or 86% of a node's core
showed nothing: the kernel shared the core evenly between the two, and half a core was enough. Four busy processes on that core did.

| Build | Failed in 18 s, with a timeout of 5 s | Over 1 s | What happened |
|---|---|---|---|
| Before | 10,824 | 28,179 | The node kept nearly all its leases to the end |
| Shedding after 2 s | 0 | 24,071 | The rule fired, and moved almost nothing. A timeout took the leases after 15 s |
| After 1 s, with the two changes below | 0 | 2,459 | A timeout came first, after 4 s. Balancing then sent 140 leases back, and waits rose to 2.6 s again |

Each row is one run. The second showed that a starved node's own caution stops it. It rations moves by its lag, down to one a tick, and it finds every
peer too slow to be given a lease, because its own queues lengthen the round trips. A node that sheds now does neither.

The third showed the floor on capacity at work again. A node that has measured no room is now given no leases for balance by one that is far better off,
and it sheds any that it wins during its spell.

With all of that, two more runs failed no request. Their worst waits were 2.1 and 1.1 s, and 1,947 and 6 requests waited over a second. In the first, every lease had
left by planned moves within 7 s, and none came back. In the second, balancing did part of the work, and shedding the rest after 10 s. These builds also had
[flow control](flow-control.md) for a starved follower, as the third row's did, so the gain is not shedding's alone.

## At full size

In the [second run on ninety machines](ninety-machines.md#the-second-run) no request failed, but a hot merchant's lease was shed by a node that had
only just been given it. Its callers were holding their backlog, so it looked lighter than it was. A range with over a tenth of its node's load now
stays for 5 s, as it does before balancing may move it. That change has not been measured.
