# Nodes that are alive and unfit

[A node's tail](slow-machines.md) has since replaced the rule for late nodes.

## The problem

A node that was throttled to a fraction of a core, or whose link lost packets, sent just enough heartbeats to keep its leases for good. One that crashed every few
seconds won them back after each start, so each crash stalled the same requests again.

## Who judges

A node cannot judge itself, since its own clock and scheduler are what is wrong. One peer cannot either, since the fault may be that peer's or the link's. So each peer
keeps the share of the time for which the node's quick heartbeats have been overdue, and tells it when that is over a half. The node gives its leases away once most of
its peers have said so for 2 s. The verdict thus needs no coordinator, and takes the same path as a slow disk's.

- **Only an outlier gives way.** If most of a region is late, the cause is shared, and moving leases would overload the nodes that are left. A peer reports a node only while
  at least half of that node's region is on time.
- **The threshold is a half**, so that a hiccup of 500 ms every 1.5 s stays under it.
- **It stays away longer each time**, from 15 s to 8 minutes. A throttled node looks healthy as soon as it has no leases, so its looks cannot decide its return. The 8 minutes [have since become 32 s](bugs/mended-node-refused-leases.md).

A crash loop doubles the wait for leases with each process that lasts under a minute. The wait stops at 32 s, since leases must be home within 60 s of a node's being healthy.

## Results

On real processes, with 500 requests a second:

| Fault | Result |
|---|---|
| One node of nine runs for 15 ms in every 200 | Its 100 leases had left after 5.6 s, and stayed away for the 10 s that were watched |
| One node of six is killed every 12 s | It held 14, 14, 14, 0 and 0 leases before each crash |

The first test was at first wrong. It read the node's own count of leases, which fell to zero after 420 ms only because its promises had lapsed for a moment.
It now adds up the other nodes' counts.

## Not covered

A node that sends timely heartbeats and serves slowly is not noticed, unless it is refusing requests or its disk is slow. Neither is one that only its clients reach badly.
That node's peers have no evidence, and [clients may not accuse a node](judged-by-work.md#the-options). They go through another node instead.
Links that pass heartbeats and not work have since got [a rule of their own](judged-by-work.md).
