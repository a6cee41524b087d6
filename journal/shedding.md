# A node that cannot keep up gives leases away

[A node's tail](slow-machines.md) has since replaced this rule.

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
is short of CPU, [through its machine's fault](#only-when-the-machine-is-at-fault), and most of its peers are under half of their capacity. So a flood, or a busy machine that all nodes share, moves nothing.

The traffic may still be part of the cause, and the node tells by its load. If that is like its peers', any lease may go, to another region if need be. If one range is most of it, the node keeps that range and gives the others to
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

## Only when the machine is at fault

At first any busy node could shed. `TestThousandCallersScanMegabytesEach` then failed once, on a slow host, with five leases moved. With one or two threads
for each node it failed every time, and the logs showed why. One client's scans filled the holder's cores, so it shed. In one run three nodes did so in turn,
each shutting itself out for 15 s. Other clients gained nothing, since admission already kept their p99 at 60 to 70 ms.

| Option | |
|---|---|
| Wait longer than a second | Not built. This was the first guess, but a costly client can go on for ever, and a starved node's callers would wait longer |
| Count shed leases as moves for balance, which the test allows | Not built. The test would pass, and the leases would still travel |
| Shed only if the node's used and spare CPU come to under two thirds of its cores | Chosen |

The starved machines of the large run had 1.7 of their four cores, and the sound ones about three. A node that has filled its own cores is left to balancing.

| Test | Before | After |
|---|---|---|
| The scans, with one or two threads for each node: leases moved | 10, 9, 9, 3 | 0 in six runs |
| Four busy processes on one node's core, in alternating runs: worst wait | Over 5, 1.2, 3.1 and 3.7 s | 2.0, over 5 and 4.1 s |
| Requests that passed their timeout of 5 s in those runs | 82, 0, 0, 0 | 0, 65, 0 |

The starved node shed in every run of both builds. Those waits are longer than the ones above. Other work shared the machine this time, and each busy process had a session of its own.
Without that, the kernel's grouping by session left the node half of its core, and nothing happened. The runs on ninety machines were made before this change.
