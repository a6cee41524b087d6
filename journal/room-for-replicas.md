# Room for replicas

## The problem

Nothing asked whether replicas fit. East had three disks of 640 MiB, each with two thirds of the data. Decommissioning one filled the other two, all 61 leases left the region,
and the command said only that it was waiting for a move to start. A dead node's rebuild did the same with no command at all. A node refused snapshots only once it was below its reserve, which is also when it gives its leases away.

## Who decides

| Option | Verdict |
|---|---|
| Holders alone, by the room in each node's heartbeat | Not enough. Fourteen holders make 16 repairs each from a figure that is 5 s old, and a node takes 48 snapshots at once, which is 3 GB |
| Holders, weighting their own moves as they do for counts | It would stop early and name disks that still have room. Not built |
| The receiver alone | A holder would offer the same learner for ever, never try a neighbour, and have nothing to tell the operator |
| **Both** | Holders choose by the heartbeat. The receiver claims a learner's whole size before it reads the snapshot, so that 48 of them cannot each fail half way |

Room ends at one and a half reserves. A full node needs a quarter more to count as sound again, and small snapshots take their space only when they are flushed.
The reported room leaves out what has arrived of unfinished snapshots. Otherwise a large one would use up the room that its own holder checks for, and be called off, every time.

A replica that fits nowhere in its region is not sent to another. That could give a region a majority, and would fill the next region's disks.

The refusal of a decommission compares only totals, and believes any silent node to have room. A wrong refusal has no way round, while a wrong consent just stops short.

`layout.allows` is the one place that says whether a node may have a replica. Rules about regions and zones belong there.

## Result

In that cluster the decommission is refused at once, with each disk's room. With the node killed instead, 61 of 61 leases stayed in east, the survivors kept 189 and 213 MiB over a reserve of 160,
and `status` named each disk with the 20 ranges that waited for it. Each is one run.

## A voter that is needed and full

A node below its reserve takes the snapshots that a majority needs, so that deletes can run. Then the range also took new writes, since its holder had room, until the node's log found none and it exited.
A write that adds data now needs a majority with room. A finer rule would wait for the last third of the reserve, and keep writes going for longer after a region's loss. It needs another flag in every frame,
and the range would end in the same state with less room to compact in. The first write after a voter becomes needed still passes, because writes are checked on the loop only once one has shown the need.
The fix has a test on the store, and was not run on a real disk that is this small.

## Snapshots below the reserve

A node below its reserve takes a snapshot only if that frees space, or if the range has no majority without it.
Other snapshots stop at a third of the reserve. Those that a majority needs may go on into that third: they leave as much room as they have taken, or a twelfth of the reserve if that is less, and their first MiB needs none.
