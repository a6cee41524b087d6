# Slow is not dead

## The problem

Three rules took a node that was short of CPU for one that had failed, and a fourth made a real failure slower to notice. A build that logged each node's
state four times a second showed them on nine one-core nodes, with a region cut off at 45,000 `day` requests a second.

| Rule | What the trace showed |
|---|---|
| A node told its clients that it had stalled once its loop had seen no progress for 250 ms | A survivor said so in 8 of 43 quarter seconds. Its clients then send each request to another replica, which sends it back |
| A sync was timed from the start of one turn of the loop to the start of a later one | Syncs read as 100 to 446 ms beside long turns, and as 1 to 17 ms beside short ones. From 100 ms a disk counts as slow |
| A node that heard any peer said that it worked | The nodes of a region that is cut off hear each other, so they kept their clients |
| Any refusal for load asked peers for a timeout of 750 ms | The nodes that were cut off timed their peers out after 750 ms |

## What changed

Clients now leave on the same stall that heartbeats report, or when the node hears no majority. The worker times its own sync. Load asks for no timeout.

The long timeout had also covered [a sync of 1 MiB or more](slow-bystanders.md#a-large-sync-is-not-a-stalled-disk). That is now the sender's own business: for 2 s its syncs
get 500 ms more before it reports them. So a node that crashes during bulk writes is replaced as quickly as any other.

With the new rules, the traced peers of a paused node and of a lost region timed them out after 250 ms, on cores that were 73 to 80% busy. The four changes were not
measured one by one. They had to follow the client's window, since a prototype that relaxed these rules without it failed more requests.

**The cost.** In one later run a survivor of a lost region, at 100% of its core, was timed out by a peer after 268 ms though it was alive.

## The control loops between nodes

| Loop | Fate | Why |
|---|---|---|
| The timeout for overload, and for a minute after a return | Deleted | Above |
| The allowance for catching up, which grew and halved | Deleted | [A fixed window](returns.md) does its job |
| The timeout that follows jitter, and the memory of a false alarm | Stay | They are evidence about heartbeats themselves. Garbage collections of 200 to 500 ms on one saturated core raised it to between 270 and 530 ms, and it fell again within seconds |
| Patience, when most round trips are inflated | Stays | Without it, [crowded nodes never finish their first elections](recovering-from-overload.md#elections). It does not apply to quick heartbeats |
| The spacing of frames on a link that lags | Stays | It was not raced |
| A link's window | Stays | It keeps system ranges and heartbeats from queueing behind users' entries on a slow link, whose speed is not known beforehand |
| Probation, and the wait of a degraded node | Stay | They decide only when a node gets leases back, and cost a request nothing |

## Hiccups still move leases

[A hiccup of 200 to 500 ms](bugs/hiccups-move-leases.md) cannot be told from a cut or a pause at 250 ms. A reset connection does tell a crash from a hiccup, but the worst wait is
judged on cuts and pauses too. So no fix leaves failover as quick, and none was built.

## What a starved node does in 0.5

A node is *starved* while it has to wait for a core and has lately seen most of its links lag. Its disk, its peers and its renewals then all seem late, and to treat that as failure would add an election in every range.
So a starved node asks for no short timeout, gives its peers the timeout of 750 ms, and goes on sending entries to those that are only late. In a user range, its leader waits 1.5 s longer before it steps down, unless it has a rival. Its follower waits as much longer for the renewals of a leader that it hears.

Moves, catching up and campaigns go through windows, so a node starts them only as fast as its peers finish them. The campaigns of a failover, of a system range, or of a range with a request waiting need no place there.
One garbage collection can outlast such a node's promises, so it keeps at least half of `--gc-headroom` as garbage, and collects seldom.
