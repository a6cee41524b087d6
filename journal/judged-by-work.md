# Judging a node by whether work gets through

## The problem

An independent stress test, by a model, found two faults in which a holder kept its leases and served almost nothing. Cutting it off altogether failed no request.

| Fault, on six nodes | 0.2 |
|---|---|
| *Slow link*: one of the east's two nodes receives 200 kB/s. The east's merchants get 500 posts a second of 600 bytes, through the other nodes' services | 7,423 of the 12,500 posts sent after the first 15 s failed |
| *Large packets*: the east's link drops packets over 1,400 bytes, under 300 requests a second | 3,369 of 19,041 requests failed in a minute, and the east kept 10 of its 11 leases. 0.1 had failed none |

Both have one cause. Heartbeats were given a connection of their own so that no queue could delay them, and so they say nothing of the queues.
On the slow link, forwarded requests waited for many seconds on a connection that nothing timed. With large packets dropped, the connection for frames
stalled at its first full packet, was dialled again after about 1.2 s, and passed one small frame. That was enough, since timely heartbeats excused
frames for 1.5 s.

## The options

| Option | Slow link | Large packets |
|---|---|---|
| Remove the excuse for late frames, and nothing else | 7,420 failed | None failed. The worst wait was 8.3 s, and waits of seconds went on for over 10 s |
| Time frames in transit | 11,180 failed | None failed, 4.2 s |
| Time frames and forwarded requests, and require 2 s more of agreement | None failed, 4.5 s | None failed, 5.3 s |
| **The same with no further wait, and routers that go round a queue** | None failed in three runs, 3.5 to 3.9 s | None failed in two runs, 4.2 and 4.5 s |

Each other cell is one run. Two to four clusters shared four cores of a busy machine, so trust only large differences.

Three more were not built:

- **Judge by the time to answer.** That includes the disk, the followers and the node's own queue. It would take leases from the busiest node in every overload.
- **Pad the heartbeats.** That finds dropped packets and not a slow link, and costs every healthy pair of nodes bandwidth all day.
- **Let clients accuse a node.** A client cannot tell its own slow link from the node's, and one bad client could then move every lease.

## The rule

A peer times its work *in transit*. Both measurements existed already. Each frame echoes the last one received. Each stream of requests asks for a
sample of the node's clock, which the node takes before it queues the requests and sends with its next frame. Neither includes service, and both are round trips.
The verdict takes the path of a throttled node's: peers say so in a flag, and the node gives its leases away for a time that doubles. [Package `health`](../internal/rules/health) has the details.

The excuse for late frames is still there, but ends once the peer is found clogged. We had hoped to delete it. It exists for backlogs that are over in a
second, and deleting it was slower on large packets and no help on the slow link. The count of lost packets stays too, since a loss of a tenth delays work by less than this rule's 400 ms.

## What we got wrong

- **Peers see enough.** They do if requests come through them. With a Go client sending straight to a holder behind a kernel's 200 kB/s queue, peers saw nothing
  and 4,983 puts failed. The client counted the moving bytes as progress, and sent no copy. It now sends new requests through random replicas, which gives
  them the evidence. None failed after that.
- **Most peers must agree.** Only those that send a node much work see its queue, and for one hot range that is four of any number. Three are enough.
  The trace of the large packets showed why one region's are not: the nodes behind the bad link blamed sound nodes beyond it.
- **The verdict should last 2 s, as for a throttled node.** A holder that *sends* slowly drowns its own heartbeats, and loses its leases within that time. The evidence then ended,
  and it was never found clogged, in two runs of two. Peers have averaged for about 2 s already, so the node now acts at once.
- **Being busy should excuse 2 s, and count as being on time.** On a shared machine some round is late every few seconds. One run in three never named the second node behind the link,
  and another had a wait of 14.3 s. The trace showed the excuse in force for seconds on end. It is now 750 ms, and an excused wait counts neither way.
  We halved the test's load at the same time, so we do not know what this gained alone.
- **Compare with the link's best round trip.** That takes most of a minute to follow a route that has grown longer. A heartbeat's round trip follows at once.
- **A throttled node is busy.** One that ran for 15 ms in every 200 was not, by this measure, and blamed six peers for its own stalls. A degraded node now blames nobody.

## False alarms

We logged every accusation while running the tests of floods, large puts, large scans, long reads, a large entry on slow links, 1% loss, far regions, refills,
catching up and returning regions. That included 18 nodes on four cores that were 99% busy. No node was found clogged in any of them.

## Not covered

- A link that is too slow for a holder and quick enough for a follower looks sound once the leases have left. They return after 15 s, then 30 s and so on,
  and each return costs a few slow seconds. A trial at the holder's full rate would find it, and would itself clog the link.
- A holder that sends slowly can be timed out before it is found clogged, as in two runs of the last six. No request failed, but `status` did not name it.
- Behind a link that drops large packets, a node that holds no busy lease may be accused by one peer only, and go unnamed. It is named if it wins one.
- A node that is busy all the time is never found clogged, and neither is one whose peers all are. A steady flow of values over 256 KiB hides a queue of requests, though not of frames.
- Nodes of 0.2 neither accuse nor give way.
