# Short promises, on heartbeats of their own

## The problem

A crash at peak load cost a worst wait of 1.0 to 1.5 s, and the target is 0.6 s. About 1 s of that was the promise: no
successor may serve until a majority has stopped vouching for the holder. Two round trips and the client's retry made up the rest.

The floor is set by hiccups. One of 200 ms must move no lease, so nothing can be concluded from less than 200 ms of silence and one
heartbeat interval. An election and a commit follow, of 30 to 45 ms each. That is 310 to 340 ms.

## Options

| Option | Verdict |
|---|---|
| Shorten the beat from 100 to 30 ms for everyone | Not built. A beat syncs the log and sends each peer a frame, so an idle node would sync 33 times a second against a budget of 20 |
| Keep heartbeats in the frames, and shorten the timeout | Not built. Frames wait behind entries and behind the loop, and under load for 150 ms or more. A backlog would look like a crash, just when elections are least affordable |
| Quick heartbeats on their own connection and goroutine, only while a node serves requests | Chosen. An idle cluster pays nothing, and has no request to keep waiting |

The danger of a separate channel is that it proves too little: a goroutine that sends heartbeats goes on while the disk is stalled or
the loop is stuck. So each quick heartbeat echoes the receiver's latest, and says how long the sender's sync or loop has been overdue. The
receiver dates the heartbeat back by that much. A stalled disk thus times out at the same moment as a crash would. The receiver's loop also says
until when the data connection is known to work, and no promise is given beyond that.

A promise already carried its own length and was judged alone, and the model had promises of two lengths. So the safety argument did not change.
One new case arose: a short promise can follow a long one, and end before it. The holder keeps both the newest and the longest, and never
joins the start of one to the end of the other, since a stamp vouches only for promises that are younger than its sample.

## A timeout that follows jitter

A fixed 250 ms moves leases whenever a machine is short of CPU for that long, and the elections make it shorter still. The timeout therefore
grows with the lateness that was lately seen, up to the old 750 ms. Three cases need rules of their own:

- **An observer that was itself paused** wakes to find 300 ms without heartbeats, before it has read its sockets. So time for which its own
  ticker was held up is taken off.
- **Repeated hiccups of 300 to 500 ms** would move leases each time. A peer that times out and proves alive gets 750 ms for a minute.
- **A restarted peer** at first inherited its predecessor's long timeout. A new process now gets a new detector.

A node that is refusing requests for load also asks for the longest timeout.

Fixed and adaptive timeouts were not raced as two builds. The adaptive one is the fixed one on a quiet machine, so a race could only have measured what the fixed one loses on a noisy one.

## The margin

The holder first relied on 15/16 of a short promise. That was a wrong guess about clocks: it allowed for NTP's 0.05%, and chrony's manual gives a default
slew of up to a twelfth, which applies to the monotonic clock too. With the holder slowed and a voter hurried, at most 11/13 is safe. It now relies on 27/32,
or 211 ms of 250. Five sixths was tried, and leaves less than the 210 ms that a promise needs to be replaced over a round trip of 150 ms.

So small a margin no longer covers a stepped wall clock that hides a stopped monotonic one. The holder drops a promise once its two clocks
have drifted apart by the margin.

## What it gained

Nine processes on a 32-core machine, 12,000 ranges, 40,000 `day` requests a second, round trips of 30, 75 and 45 ms. Worst wait in ms, in three
alternating runs with one trial of each kind. The second build has [quick elections](quick-elections.md) too.

| | Kill | Pause | Isolation | Inbound cut | Stalled disk |
|---|---|---|---|---|---|
| Promises of 1 s | 2,033; 1,279; 1,149 | 1,495; 1,224; 1,210 | 1,413; 1,135; 1,065 | 1,407; 1,289; 1,236 | 1,049; 1,081; 1,034 |
| Short promises | 524; 487; 543 | 500; 462; 473 | 454; 496; 453 | 750; 662; 645 | 451; 644; 1,126 |

The host withheld CPU during the first run of the first row. The machine's CPU rose by 3.5%. The p99 of reads that the fault did not touch fell from
between 19 and 30 ms to between 9 and 16 ms.

Short promises were also measured alone, as 4e53e35 against its parent, with `--parts loaded --kinds kill --trials 2 --watch 1s`. Each figure is the
worse of two kills, in ms, in three alternating runs. No request failed.

| | Worst wait | p99 of other reads |
|---|---|---|
| Promises of 1 s | 1,263; 1,232; 1,302 | 46; 31; 30 |
| Short promises alone | 703; 774; 676 | 24; 19; 22 |

## Repeated pauses went on moving leases

A check from outside paused one node for 500 ms every 6 to 12 s, and lost its leases seven times of seven. The node woke to a backlog and said that it was
overloaded. That made its timeout 750 ms just as the gap was judged, so the gap was no false alarm and was not remembered. The simulation passed, since it
runs no admission controller. A gap is now judged against the timeout that jitter alone gives.
