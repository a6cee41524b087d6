# From silence to service in two round trips

With [short promises](short-promises.md) a holder is silent after 250 ms. A takeover then took four round trips, of 30 to 45 ms each and a sync at
both ends: a pre-vote, a vote, the leader's first entry, and the acquisition. Logging each step's time for the 1,333 ranges of a killed node showed
where the rest went.

## Changes

**No pre-vote when its answer is known.** A pre-vote asks whether a majority has lost the leader too. Heartbeats now list the peers that their sender has not heard
for half a timeout, so the successor knows that before it needs to. If a majority has just said so, it stands at once. A node that is itself cut off hears no such
reports, so it still asks first and disturbs nobody.

**The acquisition rides in the first append.** A new leader used to apply an entry of its own term first, to learn the latest lease. But the entries that it inherits
commit with its own or nothing of its own does, so it can work out what they will leave. If they are all plain writes and renewals it does that, and appends the
acquisition and the parked writes at once. A wrong forecast is harmless: an acquisition names the lease that it replaces, and a write the entry that it was evaluated over.

**Clients leave as early as peers do.** A client gave a node 300 ms, and longer if the node's stream still sent frames while its disk was stalled. It now gives
it 250 ms, and leaves at once when the node says that it has stalled.

After these, counted from silence: campaigns start in 5 to 50 ms, acquisitions are proposed in 55 to 160 ms, and the median range is held in 135 to 240 ms.
What is above two round trips is the work of 1,333 elections on a few loops.

## The stalled disk

A stalled disk still cost 451, 644 and 1,126 ms in three runs. The slow ranges were the busy ones, and their successors had lost a vote. A holder whose disk has
stalled goes on sending entries, since Raft lets a leader replicate before it has synced. One that reached a voter just after the successor had stood made the
successor's log too short for that voter, and the range waited for the next candidate's turn.

The holder now holds new writes once a sync has taken 200 ms, which is 50 ms before anyone can stand. The worst of two trials, in three runs, was then 468, 478 and
453 ms.

In those runs an inbound cut cost 500 ms, 559 ms, and once 6,056 ms. In that run the host withheld CPU. The leases were back in 0.9 s, and the rest was the
client working off its backlog.

## A hiccup that ends during the election

Network hiccups of 200 to 500 ms cost a worst wait of 895 to 1,041 ms in three runs, where 6117f8f, which rode them out, had 604 to 790 ms. The simulation
showed one cause when its cuts were swept in steps of 10 ms. Most left a range unserved for 200 to 235 ms, and one of 230 ms for 990 ms.

The holder came back just as its successor stood. Its log was longer than the candidate's, so it refused its vote and, being first in line, campaigned at once.
The candidate had won all the same. But two voters had yet to hear from it, so they granted the old holder's pre-vote. That deposed the winner, the old holder then
lost for want of the winner's first entry, and everyone held back for 400 ms and more.

A replica that refuses a candidate for its shorter log now waits 100 ms before it campaigns, by when a winner has been heard. Ten seeds of seven cuts each then left
no range unserved for over 500 ms. The gain on real processes has not been measured by itself.

That script was later run with 192 more seeds, at 676bbfb. Eleven of them had a cut that left a range unserved for 520 to 650 ms, and one other seed for 680 ms. Three were traced.

| Cause | Tried |
|---|---|
| In two, the first in line was in the far region. It hears of the holder's return 75 ms after the holder's neighbours do, so it stood with no pre-vote on reports that were out of date. It deposed the holder and lost, and the holder waited its 100 ms | Nothing. Counting only reports from peers that are no nearer than the holder would cost a lost region a round trip |
| In one, the old holder learned of the new term from a voter 2 ms before the candidate's request came, and so campaigned at once | Calling a pre-vote off when such a request comes mended that seed and the slowest of the eleven. It was not kept: it is one more rule in elections, for one hiccup in a thousand |

`06_disk_hiccups` also fails for one of 10 other seeds that were tried. Its pauses of 500 ms may move leases, and with most seeds the first one teaches the peers a longer timeout in time.
