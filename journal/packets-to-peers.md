# Fewer packets to peers

Later entries have [two more steps and the present figures](driver-ticks.md#packets), and [replication without the Raft library](steady-replication.md).

## The problem

Each of 15 nodes sent its peers about 3,500 packets a second at the peak's rate of posts. A third were TCP's bare acknowledgements. On separate machines packets cost much CPU, and the target is half as many.

## Bare acknowledgements

Each node dialled each peer and only sent on that connection, so no data ever went the way of its acknowledgements. A script played both kinds of traffic between two ends on loopback, for 3 s each.

| Bare acknowledgements | For 200 heartbeats | For 846 frames | For those frames in packets of 1,448 bytes |
|---|---|---|---|
| A connection for each direction | 204 | 850 | 850 |
| The same, with `TCP_QUICKACK` cleared before each read | 104 | 428 | 531 |
| One connection for both | 4 | 245 | 437 |

The socket option needs no change of protocol, but costs a system call for each read and gains less. One connection was chosen.

[It had been put off](plain-frames.md) because two nodes would have to agree on which dials and which replaces it. They need not. Both still dial, so each direction keeps its handshake and its checks of old disks.
The node with the higher ID simply sends on the other's connection while it hears frames there. The price is a few pings on the spare connection, and that a frame can be overtaken at a change. The store already dropped such frames.

## Frames

A write was sent at once to two followers: the one at home, and one in the nearest region. The commit waits only for the second. The first was hurried because it is the likely successor,
and would lose votes if another follower had a later entry. Now that followers relay a failed leader's last entries, it gets its frames within 8 ms, and answers as slowly. Before the upgrade is final it is still hurried.
The effect of this change alone on failover times was not measured.

Two other ways were tried and not kept: delaying only that follower's answer, and hurrying whichever far follower already had a frame due. **That race told nothing.** Fifteen nodes saturated their ten cores, so
the runs synced between 107 and 239 times a second, and the count of frames followed that. Packets must be counted where rounds stay short.

## What it gained

Fifteen nodes on 22 cores of a quiet machine, with TLS and 19,000 `night` requests a second, which has the peak's posts. Two alternating runs, for each node and second. The host withheld CPU in the second pair.

| | 0.2 | 0.3 |
|---|---|---|
| Frames, which fewer hurried followers cut | 2,028; 1,832 | 1,478; 1,358 |
| Bare acknowledgements, which both changes cut | 1,279; 1,163 | 408; 409 |
| Heartbeats, pings and the rest | 605; 592 | 633; 633 |
| **All packets** | **3,913; 3,587** | **2,519; 2,400** |
| A post's p99, ms | 64; 79 | 62; 70 |

That is 0.64 and 0.67 of what it was, so **the target of half is missed**. Two more steps were left alone. Heartbeats could ride in frames, but a late loop would then delay them, and
[a slow node would look dead](slow-is-not-dead.md). A node could share ranges with fewer peers, but its leases would have fewer heirs.

## An idle node, and the Raft library

An idle node with 6,667 replicas took 0.089 and 0.083 core in those two runs, against 0.071 and 0.086 for 0.2. **The target of 0.05 is missed**, and it may have become worse. Its profile has no one large part:
the loop takes 41%, most of it for renewals, Go's scheduler and monitor 24%, garbage collection 13%, and the data directory's pulse 5%.

Replication that bypasses the Raft library for steady groups was not built again. In a profile of `night` at a light load, the library's `Step` and `Ready` took about 10%, and a prototype had saved 9 to 14% by itself and nothing clear beside the other steps.
It would also have to rebuild each group when its leader fails, at about 30 µs each, on survivors that have no CPU to spare.
