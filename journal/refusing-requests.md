# When a node refuses requests for want of CPU

## The problem

An overload of three times capacity must cost no lease. One flood had cost 2% of them, which was put down to shedding that
took two seconds to bite. Repeated on nine nodes of one core each, a flood cost 4,700 and 6,400 leases of 12,000, and on nine two-core
machines about 7,250. A log of each node's signals on every beat showed why: starvation stayed at zero throughout.

The loop measured how late its timer fired at the end of a round. A saturated loop never waits for that timer, because a
prompt is always ready, and the measure left out the loop's own long turns on purpose. So rounds never grew. The other
signal, the wait of frames and of the applier, counts only once rounds have grown. The unit test had set the level of
starvation by hand, and the simulation's CPU is free, so nothing tested the measurement itself.

Now a round that is over ends before any prompt is taken, and its lateness includes the turn (155e6de).

## Options

With that fixed, four ways to refuse were raced.

| | Refuses |
|---|---|
| A share (155e6de) | A share of requests that rises with the time that work has waited, and wears off |
| A gate that the loop shuts (466bb7a) | Nearly all, from the end of a round that was late or had queues, until one that has neither |
| A gate that shuts by itself | Nearly all, unless a round has ended on time in the last 100 ms, or 30 ms once it has been refusing |
| The same, and queues count (76fa8c1) | Likewise, but a round does not count while frames wait 150 ms or the applier 300 ms |

Nine two-core machines in three regions, TLS on, 12,000 ranges. A steady client sent 40,000 requests a second of `day`, or
12,000 of `night`, with a timeout of 5 s. For 10 s others were given 270,000 or 120,000 more to send. Each figure is one run,
and the machines' speeds differ. No run but the first lost a lease.

| | `day`: served a second in the flood | Steady requests that failed, of a million | `night`: served | Failed, of 290,000 |
|---|---|---|---|---|
| Before the fix | | Over 100,000, in one region alone | | |
| A share | | Over 178,000 | | |
| A gate that the loop shuts | 123,000 | 1,877 | 31,000 | 17,432 |
| A gate that shuts by itself | 124,000 | 997 | 42,000 | 4,864 |
| The same, with the share's level kept for holding back other leaders' writes | 141,000; 147,000 | 1,288; 1,581 | 37,000; 42,000 | 6,719; 16,054 |
| The same, and queues count | 109,000 | 11 | 41,000 | 7,908 |

The first two rows' flooding clients went on to reconcile their merchants, which lengthened the flood. The second gate failed 20,056
under those conditions.

The share is a controller with a delay. It lets the queue build for most of a second, then refuses nearly everything until
that has worn off. A gate admits whatever the node can finish, and needs no estimate of how much that is. One that the loop
shuts is open during the very turn that is too long, so the loop only ever puts the shutting off.

The last row won although it serves least on `day`. The others serve more by letting reads crowd out posts: a steady post's p99
reached the timeout, against 1.0 to 1.5 s. It also refuses when round trips grow too long for vouching, which is
[what once kept 26 machines from recovering](recovering-from-overload.md#requests). The differences among the gates on `night` are within the noise.

## What it cost

- Rounds now grow on a node whose turns overrun, and a hiccup of over 100 ms refuses a few requests, which clients retry. With no flood the
  second gate refused 243 attempts of a million, and none failed. Its posts' p99 was 145 to 206 ms, against 136 to 295 ms.
- Failover with CPU to spare is unchanged. In three alternating runs of two trials each, the worst wait after a kill was 1.25 s
  in all three, against 1.21 to 1.39 s, and after a region's cut 1.43 to 1.51 s, against 1.37 to 1.76 s.
- With a region cut off for 10 s at 40,000 a second, the two-core machines failed 6,000 requests, against over 37,000. At 60,000 a second
  both versions failed tens of thousands.

## In the fault suite

`TestOverload` floods five nodes that share two cores. Before 155e6de it lost 402 of 1,203 leases. Since, it has lost none, at 14,600 to
22,900 requests a second, with 99% of refusals within 570 ms.

A test of a node that returns far behind, on a capped disk, was first written for the same two cores, at 3,800 requests a second. Five of
six runs missed its p99 of 400 ms, and both of two ten-minute outages failed, one with 8,164 failed requests. The cores were saturated, and
snapshots flowed while their senders refused requests. On shared cores one node's catching up starves its peers, as it cannot on a machine
of its own, so the test now runs unconfined, at 2,500 a second and with the same limits. That changed CPU and load together, so the
explanation is unproven.

## Old requests behind new ones

With a ten-minute outage on a busy machine, that test failed once more: one call of the final reconciliation, among 1,024 at once, was refused for 15 s.
On a quiet machine the same code refused nothing and passed, so the cause was sought in a model. A gate opens in spells. A caller's
next request follows a result, and so finds the gate open, while one that backs off for a second can miss every spell.

The model was a fake node that opened for a random share of 50 ms spells, and callers that each sent one request after another for 20 s. These are the worst
waits, as the range of three runs, in seconds. At 20, a call waited until the end.

| | 64 callers, open 25% | 64, 10% | 1,024, 25% | 1,024, 10% | Real flood: answered, of 585,000 |
|---|---|---|---|---|---|
| Backoff alone | 13 to 19 | 21 | 17 to 20 | 21 | 288,000 to 314,000 |
| Each result recalls a long sleeper, unless half the credit is spent (795b690) | 1.2 to 1.5 | 1.6 to 2.9 | 4.8 to 16 | 21 | 279,000 to 302,000 |
| It always does, from a queue of 4,096 (426cd37) | 1.2 to 1.6 | 2.1 to 2.7 | 1.7 to 3.3 | 6.5 to 17 | 285,000 to 304,000 |
| The same, after a sleep of 100 ms (aa12c88) | 1.5 to 2.0 | 2.8 to 4.6 | 1.6 to 5.8 | 5.7 to 17 | Not run |

The guess behind the second row was that a flood would spend its credit on calls about to time out. `TestOverload` showed no such cost.
The third had a fault that a review found: a node that refuses writes and serves reads was sent ten writes 54,715 times in 3 s, in place of 80.
Hence the least sleep.

Not built: holding new requests back, which in a flood would leave only old ones to serve, and a shorter backoff, which a fleet of small
clients would each have the credit for.

## What is left

**Seven nodes that share two cores [lose leases in some floods](independent-check.md#overload).** A scratch build logged slow turns, syncs and
collections through four floods of 90,000 requests a second, 80% of them writes. For part of that time other nodes ran on the same cores, so the figures overstate it.

- The nodes that fell silent were the two in the central region, which have a replica of every range. They had three to eight times as many slow turns and syncs as the least affected.
- They had shut their gates, and took about 64 requests a turn. But each range still had a majority that was not strained, so other leaders' writes kept coming.
- Their backlog reached 30 MB, just short of where a follower drops entries. A turn with 37 frames took 544 ms, nearly all of it in Raft and applying, and came straight after one of 222 ms.
  That is more than the 750 ms after which a node is silent. The kernel shares the cores among all the nodes' threads, and gives a loop no preference.

| Not tried | Risk |
|---|---|
| A follower drops entries once it is short of CPU | They include renewals, so a starved majority would lose every lease |
| Leaders hold back for any strained replica | One slow disk would set the pace of every range on it |
| A turn takes only so many frames | The rest hold up heartbeats, and the node then takes its peers for silent |

Those nodes also take over 10 s to serve normally after a flood. That has not been profiled.

The gate does not tell one client from another. A steady client is refused as often as a flooding one, and is favoured only by its
[credit for retries](client-routing.md). The slowest machine fails most of the requests that fail.
