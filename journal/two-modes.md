# Why a failover took either half a second or a whole one

## The problem

In 72 trials at 40,000 requests a second, the worst wait was about 0.5 s or about 1.05 s. Network hiccups of 200 to 500 ms also cost
more than they had at 6117f8f. A temporary build logged each timeout and its reason, each step of each range's takeover, and each slow
request's attempts. It ran nine processes on 18 cores of a busy machine.

## Causes

In each slow trial of a single failure, the peers had given the failed node a timeout of 750 ms.

| Cause | Evidence | Change |
|---|---|---|
| The end of a real failure was taken for a false alarm | Three of the first four slow trials. The heartbeats that end a cut or a pause are dated back into it, and the rest of a gap of 1.5 s looked like a hiccup. That was remembered for a minute, so a run's first trial was always quick | A gap counts only from when the peer was last found to have been quiet for 750 ms |
| Archiving came in bursts | Every 18 s five nodes synced 1.2 to 3.5 MB at once, and asked for the longest timeout. Both slow trials of one run fell in those times. The period and the size are those of the hottest merchant's sweeps, which were not logged | A sweep keeps an eighth as much in flight, unless the group has 20,000 entries. Hurrying only when 10,000 posts behind let the busiest group reach 33 MB, against 14 MB |
| A node held its own hiccup against every peer | When its neighbour hiccuped next it let its turn pass. A far region stood at 370 ms, just as the holder came back. Waits were 0.7 to 1.2 s | A gap that all peers share lengthens no timeout |

With the first change alone, eight trials took 419 to 734 ms.

Smaller waits showed in the traces too. None of these changes was measured by itself.

| Wait | Change |
|---|---|
| Writes stayed up to 470 ms at a deposed leader, until it was caught up | It lets them go when it is deposed |
| A deposed leader with the longest log waited 120 ms for its turn | It stands first |
| Clients avoided a successor that had returned in the last 5 s | They do so only if it returned after the holder failed |
| A winner emptied its shelf before it took writes, for 10 to 50 ms | It does that while it waits for votes |
| Writes were parked between the acquisition and the grant, for up to 80 ms | They go into the log |

## What the false alarm had hidden

It had given every region's return the longest timeout. Without it, one of three returns on two shared cores cost 109 leases. That run
was not traced. A node that is short of CPU within a minute of a peer's return now asks for the longest timeout.

## Wrong guesses

- A promise of 1 s in a frame's header was the first suspect. No slow trial that was traced had one. It does explain a failure in the first
  second of a load, which is what `TestFailoverUnderLoad` begins with.
- Inbound cuts seemed to need a rule of their own. Their peers time out 30 to 100 ms later than for a crash, since a heartbeat has to go
  both ways, and the rest was the false alarm.
- Letting a deposed leader's writers go was expected to mend the hiccups. Their worst wait went from 1.02 to 1.21 s, in one run each.
- A profile of the successor was expected to show one costly step. It was flat: Raft's own work was a quarter of the loop's.

## What is left

In the last traced run of 18 hiccups, two took 0.90 and 0.97 s, and the others at most 0.77 s. In one a neighbour that had just had a
hiccup itself did not stand. In the other a lease was on its way to the node that was cut off.

A successor's turns take 20 to 80 ms on a busy machine while it wins 650 ranges at once. Standing first where requests wait was not tried.

## What it all gained

676bbfb ran by turns with 0382ec9 on a 32-core machine that did nothing else, three times each. It also has [spare log segments](spare-segments.md).
71 of its 72 trials were under 0.6 s, and the other took 611 ms. 0382ec9 ran two trials of each kind, and the worse of the two was over 0.6 s in 14 pairs of 18, with up to
1,267 ms. The host withheld CPU during six of those pairs.
