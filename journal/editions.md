# What grew with the number of nodes

## The problem

Reading the code, and labs of 15 and 60 nodes, showed these at 1,000 nodes.

| What | It would have cost | Now |
|---|---|---|
| Each node polled the list of nodes, the policies, the revocations, the backup's age and the system ranges' descriptors | About 4,000 reads a second at a few nodes | About 50 a second for each of the five |
| Each change to the list, and each 30 s, had every node read all of it | 200 MB for one node's drain | Only the changed records. The whole list every 10 minutes |
| The allocator read every heartbeat | 10 MB/s during moves, from figures 20 s old | About 50 heartbeats, at most every 5 s |
| The probe of strangers kept its connection | A full mesh | One connection for each visit. Any connection for calls closes after an idle minute |
| A backup's round had each node list every node | 24 MB in 250 ms | A node lists them only if its digest differs |
| At a start, every node's mirror of the directory asked all other nodes | A full mesh | Only one node of each region does |

## Editions

A frame's header has one number, the sum of the versions that its sender has cached. A node reads when a peer's is higher.

| Option | Verdict |
|---|---|
| Only the system ranges' replicas poll, and news passes from peer to peer | The rings of 1,000 nodes are 83 hops across. Not built |
| Long polls down a tree | Quick, but a second structure to repair when a parent dies, and its stale reads would break the comparison of histories. Not built |
| A version for each subject in the header | Five numbers in every frame, to spare four small reads for each change |
| **One sum, and polls that slow down as the cluster grows** | Fifty nodes a second still poll. Each that finds news starts a front, so the hops never add up |

The remaining polls also cover whatever the sum misses, such as two histories with equal versions. A node that hears no peer, whose last read failed, or whose cluster may have nodes of 0.4, polls as before. Up to 30 nodes, no read is ever skipped.

`TestNewsIsQuickAndReadsDoNotGrowWithTheCluster` runs the real pacing on virtual time, on a ring. Five runs:

| Nodes | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Reads a second, of one subject | 29 to 30 | 39 to 40 | 45 to 46 | 48 to 49 |
| Until every node has a change, s | 1.0 to 1.1 | 1.2 to 1.5 | 1.7 to 2.0 | 2.3 to 2.8 |

## On processes

`test/bench/idle-nodes`, 36 s after the start, on four cores of a busy machine. One run each. Figures are the median node's, with the highest in brackets.

| | 30, before | 30, after | 90, before | 90, after |
|---|---|---|---|---|
| Cores | 0.029 (0.058) | 0.026 (0.055) | 0.026 (0.078) | 0.021 (0.056) |
| Reads served a second, by all | 96 | 93 | 253 | 135 |
| Open files | 110 (144) | 76 (145) | 222 (325) | 76 (325) |
| Goroutines | 516 (742) | 412 (765) | 1,049 (1,801) | 589 (1,798) |

With the probe mended and the mirror not, 90 nodes still had 214 open files, and 71 after two minutes. The mirror's fault was in nobody's list, and only this count showed it.

**There is no figure for 300 processes.** On 32 cores they formed in each of six runs, the old build in 24 to 33 s, but the runs' time limit came before the counts.

## What the neighbourhood hid

A node that was not read counted as resting, and a repair waits for a resting node. So a dead node of a lost region could not be decommissioned once the region was larger than a neighbourhood. Such nodes now count as lost with the rest.
And a holder that was leaving together with all its peers had no place on any ring, so it read nobody and moved nothing. It now reads every node.

## What still grows

- Every node writes a heartbeat to the liveness range each 5 s. At 1,000 nodes its holder has 1,000 connections, and 400 requests a second.
- A connection that was once made keeps three goroutines after its socket has closed. That is most of the rise in the table.
- Each node mirrors the whole directory, and each page of it lists every node's address.
- A survey arranges the whole list of nodes, which adds about 1 ms at 1,000.

## Packets of a lightly loaded node: missed

The target was two packets for each request, at 400 requests a second with 14 peers. One run of 15 nodes gave 4.0, as release 0.4 does.

| Each second, for one node | Packets | Of those, with data |
|---|---|---|
| To the client | 374 | 332 |
| Frames | 596 | 453 |
| Quick heartbeats | 504 | 480 |
| Pings, probes and calls | 109 | 72 |

Connections were sorted by their traffic. With no quick heartbeats at all the figure would be 2.7, and a failover would take a second. Slowing only those between the two far regions would save about 5% by estimate, and was not built.
Two needs heartbeats and frames in one packet, writes that wait to share frames, and fewer peers. The first makes [a slow node look dead](slow-is-not-dead.md), and the second adds to each write's time.
