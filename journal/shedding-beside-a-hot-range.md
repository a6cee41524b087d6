# Why a full node keeps its leases, and why leases move with no fault

[The run at full size](time-table-0.5-fenced.md#what-to-tune-next) found full nodes that kept their leases, and hundreds of moves a second with no fault. This entry reads that run's counters again, and tries the smallest cure.
**The cure was not adopted.** It moves the leases, but its gain in waits was not clear, and it about doubles the moves for load. It is [a patch](attempts/full-nodes-shed-lighter-ranges.patch).

## What the counters show

**One hot range stops all relief.** A busy node gives away only ranges that are busier than its average one. Beside a range with four fifths of the load, that is five times the others' average, and it rises with each lease that leaves.
At 200,000 `marketplace`, the two busiest nodes served 22,500 and 22,700 requests a second, and stated capacities of 20,800 and 20,500. So they knew that they were full. They held 1,430 and 631 leases, and neither moved one in 15 s.

**Marking a full node slow would not help most of them.** A slow node's lease also needs a peer with room. At 1,600,000 `day` the median node was at 0.79 of its capacity, where 0.8 counts as full. It was at 0.59 at 1,200,000, and 0.61 at 200,000 `marketplace`.

**Overrated capacity explains the lesser part.** These are the spans of 5 s in which a node that was not slow delayed over 1,000 requests a second:

| Load | Spans | Those in which it served over 0.8 of its stated capacity |
|---|---|---|
| 800,000 `day`, with its cut | 50 | 25 |
| 1,200,000 | 78 | 55 |
| 1,600,000 | 159 | 116 |
| 200,000 `marketplace` | 43 | 35 |

**The moves with no fault follow slow machines.** We had taken them for rules that undo each other. At 400,000, nodes found themselves slow 50 times in 255 s, with 61,000 leases in all. In 46 of those the host was withholding a core or more, and the median was two.
In the 48 s before the first fault, 56% of the moves were slow nodes giving leases away. Another 35% were for balance, nearly all from nodes under 0.4 of their capacity, and so to even out the numbers again.
Of the 50 spells, 18 began within a minute of the node's last. A longer wait could spare those, but a mended node is promised its leases back within a minute. So nothing was changed.

## The options, in the model

The model of package `balance` had 90 nodes and 60,000 ranges, with two seeds. This is 800,000 requests a second, after a minute. The nodes lacked 2.1 and 2.2 cores at the start.

| A node gives away | Moves | Cores that nodes still lack |
|---|---|---|
| Ranges over its average, from 0.5 of its capacity, as today | 1,458, 1,499 | 1.2, 1.7 |
| Any range with load, from 0.5 | 7,602, 11,753 | 1.0, 0.9 |
| Any range with load, from 0.8, and none before | 2,079, 2,172 | 1.1, 1.2 |
| As today, and any range with load from 0.8 | 2,730, 2,996 | 1.1, 1.0 |
| As today, and ranges over a tenth of its average from 0.8: the patch | 2,461, 2,582 | 1.1, 1.0 |

At 1,200,000 the patch took the lack from 11.8 and 17.0 cores to 10.5 and 15.6. The moves in the second half minute rose from 540 and 420 to 1,600 and 2,895.
At 400,000, with one range of 22,000 a second in each region, the lack fell from 0.3 and 1.2 to 0.2 and 0.9.

The patch keeps a bar because ranges below a tenth of the average are under a tenth of the load together, so moving them relieves nobody. With no bar, `TestHotGroupMovesNoLightLeases` would depend on how busy its machine was.

## On real nodes

Six nodes had 1,800 ranges. East's two had a core each, and the other four shared two with the generator. The load was `night` for east, with one hot merchant, and was timed for 10 or 15 s after 20 s. c9f56fec and the patch ran alternately.
The machine was busy, and *stray* is how many of the four cores went to other work.

**The fault showed at once.** The hot holder mostly stayed at 245 to 308 of east's 600 leases, at its full capacity, while its neighbour served a quarter as much. With the patch it usually had about 130 or fewer after 20 s.

| Requests a second, and the hot share | Stray: before, patched | Posts' median, ms | Posts' p99 | Balances' p99 |
|---|---|---|---|---|
| 12,000, 0.55 | 0.42, 0.03 | 104, 75 | 445, 436 | 135, 108 |
| | 0.61, 0.03 | 127, 54 | 496, 511 | 120, 250 |
| | **0.12, 0.19** | 73, 56 | 284, 407 | 105, 175 |
| | 0, 0.35 | 108, 68 | 710, 250 | 257, 89 |
| 13,000, 0.5 | **0, 0** | 506, 128 | 1,809, 643 | 407, 144 |
| | **0.20, 0.05** | 84, 191 | 407, 1,036 | 109, 458 |
| | 0.32, 0.01 | 866, 70 | 2,774, 255 | 1,036, 73 |
| | 0.06, 0.64 | 247, 240 | 1,111, 858 | 407, 293 |
| | **0.07, 0.10** | 155, 69 | 630, 506 | 171, 83 |
| 14,000, 0.45 | 0.53, 0.12 | 290, 58 | 1,920, 219 | 391, 71 |
| | **0.15, 0.08** | 454, 482 | 4,090, 3,488 | 501, 724 |
| | 0.31, 0.10 | 293, 152 | 1,453, 966 | 354, 281 |

No request failed in either build, and no answer was wrong. The posts' p99 was better in nine pairs of twelve, and 0.59 of what it had been by the geometric mean. But the old build more often had the stray work. **In the five pairs in bold, which had little, that ratio is 0.97.**
Four earlier pairs with no bar at all were split two and two, and the old build failed three requests in one of them.

These checks of the patch ran once each:

- Beside a node that was stopped for 40% of the time, the p99 was 3 ms for balances and 68 for posts, against 5 and 68.
- With all six nodes sharing four full cores, 106 leases moved against 111, and the worst region's p99 for posts was 293 ms against 486. A second run of the old build had 986.
- The fault tests of a hot group, a throttled node and overload passed. Both floods with disk pauses showed the known issue `flood-aftermath`, with 1,206 and 743 changes of hands against limits of about 410. The old build was not run beside them.
- `TestRegionReturnsAtFullLoadToNewClients` failed, because its final checks did not finish. No request had failed and no lease was lost. The four tests had been given six minutes, which ends a cluster's context after 350 s, and they took 358. That is the likely cause, but the patch was not run again. The old build passed that test alone.

## What stands in the way

- **The hot range is most of the load.** Shedding took about a tenth off the holder, which stayed at about 0.9 of its capacity. Only a cheaper write to one account, or fees spread over several, would give it room.
- **The nearest taker follows the hot range.** A lease can go only to one of its range's replicas, and one of those is in its region. Here that node's capacity fell from 15,000 to between 6,000 and 9,000 as it applied the hot range's writes. At full size a node has more neighbours, so the patch may do better there.
- **The next run should be on separate machines**, with `marketplace` and both builds. It should also count the moves, since the patch lets a full node send lighter ranges abroad too.
- **A neighbour that is only busy counts as missing.** It takes no leases for 2 s, so it is not fit, and a full node may then send ranges abroad with no fault. In one run of the old build, 237 of east's 600 leases were away, though neither node was seen to be slow. That they left by this rule is an inference, and whether it helps was not measured.
- **The router's [one lock](arrears.md#a-client-that-is-short-of-cpu)** was not touched.
