# Two builds on one cluster

## The question

[The last run at full size](time-table-0.5-rows.md) failed a hundred times as many requests through a region's loss as the one before, on hosts that withheld twice as much CPU. Was it the build or the hosts?
One machine cannot say, since the cause is a mix of slow and quick machines. Half of the intended cluster, with half of the ranges and the load, gives each node the same work at half the cost.

## The answer

**It was the hosts.** On the same machines the later build failed no request, and the earlier one hundreds of thousands.

45 four-core nodes had 60,000 ranges and 400,000 `day` requests a second from 15 six-core machines. That is the work of 800,000 on 90. Each run began with an empty cluster, and east's nodes were cut off from the others for 20 s, while clients could reach all.
The runs came in the order of the table, and each pair shared a seed. All five runs cost 56 core-hours.

| Build | Withheld, cores | Failed | Worst wait: before the cut; at it; later in it; after the return | Last takeover serving |
|---|---|---|---|---|
| 9773b577 | 0.45 to 0.72 | 403,408 | 3.0; 3.3; 9.5; 6.8 s | 2.8 s |
| 1fd42def | 0.35 to 0.60 | 0 | 1.7; 3.2; 4.6; 4.1 s | 2.1 s |
| 9773b577 | 0.39 to 0.60 | 453,212 | 1.1; 10; 7.5; 5.7 s | 5.7 s |
| 1fd42def | 0.30 to 0.53 | 0 | 1.1; 2.3; 1.8; 3.1 s | 1.1 s |

In both runs of the earlier build one client had fallen behind before the cut. It had all but 5,657 and 1,356 of the failures, and the waits leave it out.
So most of the gain is the cheaper client's. The takeovers were also quicker, and nodes used the same CPU.

Two things remained in the later build. During the cut the busiest of central's nodes stood at 1.9 to 2.1 cores and delayed requests, while west's had room. And after the return, east's 20,000 leases took over 20 s to go home.
A fifth run, at 700,000 with no fault, failed requests only in one client that fell behind in its warm-up.

My guess had been that the signal for slow nodes, which moves ten times as many leases, was the regression. It was wrong.
