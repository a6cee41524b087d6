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
