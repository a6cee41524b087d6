# A thousand nodes

## The questions

1. Do 300 machines with a core each, and 1,300 ranges for each, form a cluster and hold 400 requests a second each through a region's loss and return?
2. What, if anything, costs a node more on 1,000 than on 300?

One machine has run 100 idle nodes, but cannot give 300 a core each. The smaller cluster comes first, so that the larger is not spent on what it would show.

## Method

300 one-core machines had 390,000 ranges, 29 million merchants, TLS and round trips of 30, 75 and 45 ms. Nine four-core machines sent the load, from new clients each time.
**When such a machine is saturated, the node gets about 0.3 core.** Tunnels take 0.45, and the host withholds the rest. So a handshake, or a packet to a new peer, costs three times what it would on a whole core.

## What gave way

Every collapse came from many nodes calling one, or each calling all. None came from the ranges.

| Run | Build | Forming | Load | Outcome |
|---|---|---|---|---|
| 1 | 1fd42def | 222 s. Two of the three nodes in `--join` started after two minutes | 120,000 a second | **About ten requests a second were answered.** Each node had a stream to all 299 others, and took three minutes to recover |
| 2 | With cures 1 to 3 | Not done after 145 s. One machine had also lost its links | 40,000, twice | Over a third failed. Nodes went from 52 connections to over 300 within 4 s |
| 3 | With 4 and 5 | Every node had every route within 49 s of its start | 40,000; then 120,000, with east cut off for 20 s | None failed at 40,000, with a worst wait of 0.5 s. At 120,000 the cut cost 1.6 s. **At the return, the 13 nodes with system ranges saturated and stayed so** |
| 4 | With 6 | Every node had every route within 130 s | 120,000, with the same cut | **None failed.** The worst wait was 1.0 s with no fault, 1.9 s at the cut and 5.5 s at the return |

1. **A busy new client spread its first requests over the region, and each node passed them on to any holder.** On 90 nodes that mesh is harmless. A busy client now waits for its pages of routes, and goes through a node only while pages fail. The rule that spread it is deleted.
2. **When the list of nodes went stale, every node visited all of `--join` and eight others, each with a handshake.** That was 150 a second on a node in `--join`. Only about 30 nodes now do so at a time, unless a node hears no peer or has a wrong address.
3. **A routine read that failed was repeated every second, whatever the cluster's size.** A failure now stands as long as a success.
4. **The mirrors of the directory never filled.** The root gave the directory 500 ms for a page, and then learned one range at a time from replicas. After 5 s its children went round it to the directory, and then theirs did.
   The root now waits. A node waits for a parent that is still filling, and only a root and its children ever read the directory.
5. **A search for a range widened until it had asked every node**, even when the replicas were only slow. It now starts with those that the mirror names, and asks at most 32, which stay the same for a minute.
6. **Nodes retried calls to the system ranges as promptly as a client retries in a failover**: three times at once, then every 80 ms, with a probe of each silent replica. Above 30 nodes the pause now grows with the cluster.
7. **Each node's heartbeat to the liveness range is two requests**, so 1,000 would send its holder 400 a second, where 120 took 0.2 core. Above 166 nodes they now rest between heartbeats. Each heartbeat tells its rest, so no reader needs the cluster's size.

I first took the mesh of run 1 for the whole cause. It was the most visible of three, and run 2 looked the same without it. What told them apart was a profile in which the mirror still ran five minutes after the start.
A node now logs when it has every route. The cures were not measured singly, since each run costs about 60 core-hours.

## 1,005 nodes

No more than 500 machines could be had. So 0796cf1a ran on 201 five-core machines, with five nodes on each and each node pinned to a core. It had 1,306,500 ranges and 98 million merchants, and 24 four-core machines sent the load. It ran once, for 308 core-hours.
**This is not a run on 1,000 machines.** Five nodes share a disk, a tunnel and their host's stalls, and the tunnels and samplers could use any core. Those took 2.0 of a machine's five cores, and hosts withheld 0.9 on average and up to 3.8.

**The cluster held 400,000 requests a second through east's loss and return, with no wrong answer. It missed both parts of the target: requests failed, and the waits reached the timeout of 10 s.**

| Phase | Outcome |
|---|---|
| `init` through a node in `--join` | **No cluster after 165 s**, when it was stopped. None of 200 nodes that were looked at had been offered a plan |
| `init` through another node | 170 s. That node and the three in `--join` were unpinned first, and stayed so |
| Nodes start | 90% within 5 s of the first, and the last after 25 s |
| Every route is known | After 57 s in east, 126 s in central and 130 s in west, on the median node. The last took 144 s |
| 130,000 `day`, begun before central and west had their routes | 6,295 failed there, and none in east. One starved client failed 24,327 more |
| 400,000, new clients | **3,274 failed in 23 clients before any fault.** The starved client, whose host withheld 2.6 of its 4 cores, failed 21,663 in the whole run |
| No fault | The worst wait was 0.75 s in the median client, and 2.1 s in the worst. The median node used 0.27 core |
| East cut off for 20 s | **One more failed** in those 23. The median client's worst wait was 1.9 to 4.3 s in each 5 s of the cut, and the worst was the timeout |
| Its return | None failed. The worst wait was 3.7 s, and under 1.8 s after the first 5 s |

The waits are those of the 16 clients whose results were fetched, seven of them in west. The other eight were still checking then. Their progress lines give their failures, and worst waits from 3.9 s to the timeout.
The last heartbeat of east was followed by detection after 270, 323 and 908 ms, for half of the successors, 90% and the last. They were serving after 0.57, 1.6 and 5.8 s.

1. **The seven cures hold.** The holders of system ranges used 0.24 to 0.39 core with no fault, where two ordinary nodes used 0.25. Nothing stayed saturated after the return.
2. **Waiting nodes fill a core of each node in `--join`.** With no `init` running, one used 0.75 core, and the largest part of its profile was answering hellos. It had grown to 2.3 GB.
   `init` needs an answer from all 1,005 within 2 s in one round, which that node probably never got. Two things changed for the second try, so the run does not say which one helped.
3. **`init` offers its plan to one node at a time.** That took about two minutes, of a default wait of five. The order is what keeps rival plans from blocking each other, but the layout could be sent to all at once beforehand.
4. **A busy new client fails its first requests.** Most first failures were `the request was not sent`, 10 s after the start. That fits clients that wait for their pages of 435,000 routes, which is cure 1's price.
5. **With no spare replica, ranges kept losing their leases.** After the first takeover, 11,000 more ranges were taken over during the cut. In the slowest, the wait for a turn to campaign was 2 s, and the election up to 3.3 s.
   The tenth of the machines that had lost two cores or more logged only 17% of the lines with waits over 3 s. The cause was not traced. [Ninety nodes show the same in small](time-table-0.5-fenced.md#why-the-last-ones-were-last).
6. **Connections stay few on most nodes.** The median node had 44 sockets when idle, and 138 to 185 under load. But 15 had over 300 when idle, and 90 under load, with 2,004 at most. The holders of system ranges had 700 to 1,300.
7. **Leases never rest.** With no fault, 2,300 to 3,900 moved each second. Nodes were found slow 790 times in five minutes.

## What followed

None of this has run on a thousand machines.

- Findings 2 and 3 are mended in [forming a cluster](forming-a-cluster.md#a-thousand-waiting-nodes), and finding 4 in [cold clients](cold-clients.md#pages-that-overlapped).
- **Cure 7 had a bug.** A node rested after a heartbeat that had failed too, while readers knew only of the first rest. One failure read as 30 to 35 s of silence.
  Trying again every 5 s would have sent a struggling range six times its usual load. So a node rests for as long as it has been failing, up to its usual rest. One failure now reads as 5 s, as in a small cluster, and ten minutes of outage bring at most 28 attempts, where ten healthy ones have 24.
