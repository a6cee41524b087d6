# A region's loss with short timeouts

## The question

[At full size](time-table-0.5.md) a region's loss cost 2.4 and 3.9 s, where 0.4's cost 1.6 s on another day's machines. On one machine it had become nearly twice as quick.
Is that the build or the machines? If it is the build, is it the short timeouts, and the rule for a deaf node in particular?

Only machines that their hosts slow down one at a time show this. Thirty nodes, with a third of the ranges and the load, have the same peers and work for each node, so they are enough.

## The suspect

A node that has been out of touch with every peer for four heartbeats takes the fault for its own, and gives all its peers 750 ms for a while. Fast heartbeats halved those four to 60 ms.
A machine that has lost two cores may stall that long several times a second. A region's loss leaves each range three voters, so every range of such a machine would wait out promises of 750 ms. The full-size logs fitted that, and did not prove it.

With [this patch](attempts/short-deafness-keeps-usual-timeouts.patch), deafness brings 750 ms only after 120 ms, as in 0.4. A shorter one takes a busy peer from 100 ms back to 250.

## The runs

Four builds took turns on the same 30 four-core machines, with 12 more for the load: 40,000 ranges, 133,000 `day` requests a second, TLS and the usual round trips. Each ran twice on a fresh cluster, with the two rounds in different orders.
In each run east's nodes were cut off twice for 10 s. The hosts withheld 0.2 to 0.3 core on average, and 0.7 to 1.5 from the worst machine. Cells are the worst wait of any client, in seconds.

| Build | No fault, about 24 s | East cut off | Its return |
|---|---|---|---|
| 0.4 | 0.36, 0.37 | 1.50, 1.09, 1.12, 0.99 | 1.05, 0.56, 1.14, 0.57 |
| f1058f38 with short timeouts switched off | 0.23, 0.38 | 0.85, 1.12, 0.81, 1.35 | 0.98, 0.47, 1.19, 1.16 |
| f1058f38 | 0.75, 0.38 | 0.72, 0.68, 0.83, 1.12 | **1.92**, 0.31, 0.99, 0.39 |
| With the patch | 0.58, 0.69 | 0.72, 0.64, 1.01, 0.97 | 0.89, 0.30, 1.23, 0.45 |

No request failed and no answer was wrong. The second run without short timeouts leaves out two of east's four clients, whose final checks were still under way when the nodes were stopped.

## What they show

- **On the same machines, a region's loss is quicker than in 0.4, and the short timeouts help.** Our guess that they should be switched off was wrong for this fault.
- **They do not explain the full-size figures.** No machine here lost over 1.5 cores, where some lost 2.6 there, and no survivor of a run with short timeouts gave all of east 750 ms. So the patch shows no gain here.
- **With no fault, short timeouts seem to lengthen the tail:** three of four runs had 0.58 to 0.75 s, and none of four without them had over 0.38. False takeovers are the likely cause, and were not traced in these runs.
- In each run the first return was slower than the second, in every build. That and the wait of 1.92 s were not traced.

## Why the patch was taken out

**The guess about promises was wrong.** A review found that deafness only decides when a node suspects a peer. The length of a promise comes from the detector before that adjustment.
The successors at full size waited for promises of 750 ms, so another rule gave those: a starved node's, or the one after a false alarm. Both are in 0.4 too.

The patch also made one case worse, by that reading. Stalls of 60 to 119 ms no longer count as a peer's jitter, since the node takes them for its own, and only the 750 ms covers them. Without it, peers about 100 ms away could be timed out again and again.

The next run should log which rule set a timeout, and throttle one survivor on purpose, to about 1.4 cores, and not wait for a host to do it.
