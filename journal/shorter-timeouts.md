# Timeouts of 100 ms for busy nodes

## The problem

A node's failure cost 0.42 to 0.45 s on one machine, and 250 ms of that was [the timeout](short-promises.md). It had been chosen so that a hiccup
of 200 ms moved no lease. But a busy node's callers wait through a hiccup about as long as through a failover, so that rule protected only the
machines' CPU. A prototype with heartbeats of 10 ms and a timeout of 100 took a post from 346 to 200 ms, for 0.02 core a node. The budget was 5% of the CPU.

## What was chosen

| Question | Choice | Why not otherwise |
|---|---|---|
| Who gets short timeouts | A node that serves 1,000 requests a second asks for them, and keeps them for 10 s after, unless it is starved | For a light node, heartbeats would be most of its work, and few callers would gain |
| How often | 15 ms | A timeout runs from the last heartbeat, so 10 ms detects nothing sooner. It would shorten a promise by 12 ms, for 33 more packets a second on each link. At 15 ms, a slower link simply skips every other tick |
| To whom | The nearest majority of regions, and everybody while any peer is a suspect | A region's loss needs the farthest voter's promise to end too, so the far peers cannot keep promises of 250 ms. They keep only the slower rate |
| The promise | The holder can rely on it for the link's round trip and 60 ms: 107 ms at 30, 124 at 45, 160 at 75 and 300 at 150 | One length for all links, from the trip to a majority, would end a far promise 60 ms sooner. But when the near region failed, the holder could count no far promise for about 115 ms |
| The timeout | 100 ms, or the round trip and 60 ms | After an observer's own hiccup, a far peer's heartbeats count again only once they echo a new one. A flat 100 ms would time the far peers out each time |
| False alarms | Steps of 100, 150, 250 and 750 ms, each remembered for a minute. Gaps count even while the node is light | One alarm used to bring 750 ms. A machine that stalls for 110 ms would then never have a quick failover |
| A stalled sync | The node stops proposing 50 ms before the shortest timeout that a peer gives it. Its slowest sync of the last 2 s is not a stall | A promise is shortened by the stall, so a disk with syncs of 50 ms would lapse its promises in every one |
| Clients | A frame tells the node's timeout. The client leaves after 90% of it and a round trip, and a false alarm brings back 250 ms for a minute | A fixed 50 ms would leave every node of 0.4, and every light or noisy one. Keepalives of 20 ms were built and taken out: they are shorter than a write, so a light caller would get two more frames with each. They stay at 50 ms and sweeps at 20, since requests are needed only when the heir has won |

The elections' own times were left alone. `ElectionTime`, `VoteTime` and `stagger` are counted in round trips of up to 150 ms, and not in timeouts, so
scaling them with the timeout would let a second candidate spoil a far election. They should follow the measured trip, which was not built.

The proof of support is unchanged, since each promise carries its own length. One guard did rest on the old timeout: a caller's wall clock showed a freeze of two machines only if it was 250 ms ahead,
and a successor can now serve sooner than that. The limit is now 100 ms. A caller whose clock really is that far ahead waits a round trip for each read that has no sample. Half of the simulation's seeds now count any request as a heavy load.

## What went wrong on the way

The simulation has regions 60 ms apart. Each cell is the range of a write's worst wait in ms, over eight or ten seeds.

| Fault | 250 ms | First version | With the three fixes |
|---|---|---|---|
| Kill, with traffic on every node | 423–505 | 332–760 | 340–357 |
| Pause | 423–450 | 328–396 | 344–354 |
| Kill, with traffic only at the holder | 449–748 | 394–787 | 344–390 |
| The same for a pause | 490–751 | 374–798 | 344–365 |
| A stalled disk | 512–519 | 364–637 | 358–366 |
| An inbound cut | 488–513 | 550–600 | 367–391 |
| The loss of an outer region | 578–740 | 550–750 | 469–546 |
| The loss of the middle region | 620–929 | 618 to over 1,000 | 521–764 |

1. **The heir stood before the relays came.** Followers reported a suspect at half of the timeout, and relayed its last entries at 53%. At 250 ms the heir still
   had 60 ms to wait. At 100 ms the report is what it waits for, so it stood with a short log, and the second candidate served at 590 ms. A busy peer is now reported at
   60% of its timeout, and the loop wakes to relay. The last column is from a report at two thirds, which kept the heir waiting for 15 to 22 ms on real nodes.
2. **A voter with no traffic heard only the holder.** When the holder died it took itself for deaf, used the timeout of 250 ms, and ignored the heir's pre-vote. A busy node's
   peers now exchange heartbeats with each other too.
3. **A new link looked like the end of deafness**, which gives every peer 750 ms for a moment. A dead holder became healthy again. Only a peer that was heard before now counts.

## What it gained

These are worst waits in ms, from `test/bench/failover --parts loaded`. No request failed and no answer was wrong in either table.

**By itself.** One build ran with and without short timeouts, alternately three times, with two trials of each fault. Nine nodes and the client shared four busy cores, with 1,800 ranges and 16,000 requests a second.

| Fault | Without | With |
|---|---|---|
| Kill | 372, 389, 423, 434, 378, 399 | 243, 248, 294, 297, 247, 233 |
| Pause | 423, 363, 484, 354, 390, 420 | 258, 233, 377, 213, 308, 249 |
| Stalled disk | 377, 356, 490, 384, 376, 359 | 276, 209, 281, 214, 252, 243 |
| A region killed | 635, 473, 606, 465, 499, 462 | 376, 367, 327, 335, 350, 333 |

The servers used 137, 132 and 137 µs a request without, and 133, 129 and 145 with, at 18,000 a second. That shows no cost, but the noise is as large as the budget of 5%.

**Against 0.4**, on 32 cores with 12,000 ranges and 40,000 a second, in three alternating runs. The second build also has the new Raft and cohorts. Its host withheld CPU in its first two runs, and in 0.4's second.

| Fault | 0.4 | 0a5fd6b6 | Target |
|---|---|---|---|
| Kill | 397, 450, 434 | 326, 296, 316 | 230, **missed** |
| Pause | 505, 515, 460 | 308, 245, 305 | 230, **missed** |
| Stalled disk | 462, 439, 416 | 275, 249, 228 | 230, **missed** twice |
| A region killed | 689, 695, 614 | 368, 384, 351 | 350, **missed** |

An earlier build, with the old Raft, ran three times while the host withheld 2 to 8 cores. A node cost it 283 to 425 ms, and a region 431, 609 and 1,689. In that last run the region's return stalled for 17 s and 68,621 requests failed.
0.4 was not run beside it, so nothing shows whether it would have done better.

## What stands in the way

The heirs' logs break each takeover down. The slowest of a node's 1,333 ranges went like this, and no range in these runs needed a second campaign.

| Phase | Took, in ms | With no other range |
|---|---|---|
| Detection | 91 to 111 | 100 |
| Its turn to campaign | 0 to 31, and once 134 | 0 |
| The election | 47 to 68 | 30 |
| The commit | 42 to 77 | 30 |
| Applying | 5 to 17 | 1 |

So the timeout is as designed, and **the miss is the storm**: two heirs each take about 670 ranges at once, which adds 60 to 120 ms. The long turns are about one `stagger`, so a second in line
took the range. The likely reason is a first in line that had only just returned from the trial before, but that was not traced. Next come cheaper takeovers, and then fenced commits, which take the promise and the first commit off the path.

## The timeouts in full

| The node | Sends a heartbeat | Its peers time it out after | They promise it |
|---|---|---|---|
| Is idle | Every 100 ms, in its frames | 750 ms | 1 s |
| Serves requests, or has a busy peer | Every 30 ms | 250 ms | The timeout, or two round trips |
| Is *busy*, with 1,000 requests a second | Every 15 ms, to the nearest majority of regions. The others get that rate while any peer is missed | 100 ms, or the round trip and 60 ms | Enough to rely on for the round trip and 60 ms, and at least the timeout |

A fixed timeout would mistake a machine that is short of CPU for a dead one, and the elections would make the shortage worse. So a peer's timeout is at least half as long again as its longest gap of the last minute, up to 750 ms.
For a busy node, it takes two such gaps to pass 250 ms. A machine that keeps stalling thus loses its leases to that twice at most. With 750 ms, a failover takes about a second.

One slow voter must not hold a takeover up, and after a region's loss many ranges need it. So a node suspects a peer, or times it out, once three others have. Nor does it promise for longer than the timeout that two thirds of the holder's peers keep to.
