# What closing the losses cost the main job

## The question

Release 0.3 adds work to paths that every request or failover takes. Each frame states an incarnation, each vote and acknowledgement is weighed, each response carries a recovery epoch,
each sync updates a marker, and work is timed in transit. Each was small by itself. Do they slow a failover, or make a request dearer, together?

## Method

Nine nodes ran on one 32-core AMD EPYC virtual machine with nothing else on it, with TLS, 12,000 ranges that began empty, and 40,000 `day` requests a second from each build's own `workload ledger`.
After 20 steady seconds the busiest node was killed, paused and had its disk stalled, each for 5 s, and then a region was killed. The builds alternated, three times each.
The host had other tenants, and withheld a sixth to a third of the cores, most of all in the first run.

| Run, in order | Server µs a request | Client µs | Kill, ms | Pause | Stalled disk | Region |
|---|---|---|---|---|---|---|
| 0.2 | 217 | 74 | 1,212 | 1,116 | 1,195 | 1,901 |
| 0.3 | 227 | 73 | 499 | 513 | 535 | 868 |
| 0.2 | 245 | 75 | 508 | 479 | 573 | 1,428 |
| 0.3 | 250 | 81 | 472 | 514 | 503 | 935 |
| 0.2 | 248 | 79 | 551 | 494 | 473 | 864 |
| 0.3 | 253 | 81 | 588 | 509 | 504 | 857 |

No request failed, and no answer was wrong.

## Reading it

The waits are no worse. They are not shown to be better: 0.2's bad first run is the one that the host disturbed most.

0.3's CPU was 2 to 4% above that of the run before it in all three pairs. But the figure rose through the whole series as the host grew quieter, so the order of the runs could explain that.
So the cost is between nothing and 4%. The changes were not timed one by one, since the noise is larger than their sum.
