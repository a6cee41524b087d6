# gRPC's window-sizing pings, and what each interface costs

## The problem

[A backlog drained slowly](bugs/etcd-backlog.md) through etcd's Go client, whose receive window stayed at 64 KiB. That had been left open, since the window is the client's.

## The decision

The client's source shows that the server has a say. It sends a ping when data arrives, and sets its window to twice what arrives before the answer, but only at a new best bandwidth.
One reply over a short round trip sets a best that a busy client never sees again.

A node now answers that ping 100 ms late. The client then measures its real throughput, and keeps a window for 200 ms of its best. Keepalive pings have another payload, and are answered at once.
Other gRPC libraries use other payloads, so nothing changes for them.

**The wrong guess was that this would save much CPU**, since a quiet connection had a ping and an answer for most replies. At 10,000 calls a second, etcd's client got
1,731 a core before and 1,774 after, and the ledger's service 1,761 and 1,717, in one run each.

## Requests for each server core

These are single runs of 4 to 7 s of `bin/versus --profiles day --threads 3 --preload 2`, against etcd 3.7. Five servers and the generator shared twelve cores of an AMD EPYC virtual machine.
All kept a p99 under 200 ms, and none kept the budgets. The first column is from a build with a slower store than the second's.

| Interface | At 10,000 a second | At the highest rate tried that kept up | Against etcd |
|---|---|---|---|
| etcd | 1,663 | 3,146 at 20,000 | |
| etcd's client | 1,774 | 6,110 at 40,000 | 1.9 times |
| The ledger's service by gRPC | 1,717 | 6,098 at 40,000 | 1.9 times |
| The ledger's service in JSON | 1,487 | Not tried | |
| Our client | 4,233 | 18,131 at 90,000 | 5.8 times |

**The targets of 8 and 3 times are missed.** Ours fell behind at 48,000 and 120,000, with the generator sending late. etcd was not tried above 20,000, and its figure was still
rising, from 1,909 at 12,000. So the true ratios may be lower, and a search on a whole machine is still to be made.

JSON had one large cost: it compressed every answer, because HTTP clients offer gzip by default. That was 22% of a node's CPU. Without it, and on the later build, a core served 1,746.
A call by gRPC has none. At 28,000 a second the handlers took 25% of a node, gRPC's readers and writers 21%, and running requests in the store 13%. Four calls in five are forwarded, also
by gRPC. Forwarding in plain frames is the next thing to try.
