# Moves during which the holder keeps serving

## The problem

A holder stopped serving, logged a release and told its target to stand. Reads then waited for an election and a commit, which is [2.4 to 2.8 round trips](planned-moves.md), although nothing had failed. The target is 20 ms more than usual for reads, and 120 ms for posts.

## The design

The holder stops taking writes, and logs an early release, which only announces the move. It keeps its term and its support, since the target asks no voter about it. The target wins without the holder's vote, and logs its acquisition and the waiting writes behind
[the fence](fenced-commits.md). When it needs nobody else, it pings the holder. The holder stops, and its answer from the new term is its word, as any such message always was. So there is no new message.

| Question | Choice | Why not otherwise |
|---|---|---|
| When the target pings | Once the holder's own acknowledgement would complete a majority, or at once if the holder is in another region | The first version waited for a majority without the holder, and so for the slower of two far voters. From another region the word takes as long as the acknowledgements, and to wait for those first would add a round trip to each write |
| Where writes go | The holder redirects them with `moving` set, and the client keeps its route | A plain redirect takes the reads along, and they would then wait at the target. A client of 0.4 does that, and waits as it did before |
| Open transactions | The holder keeps its locks until it stops | The first design moved such ranges the old way, which would have been most of a marketplace's. No lock can be taken or resolved by a commit meanwhile |
| The target's appends | The holder keeps them, and takes them when it stops | The first version dropped them. The old holder then needed a probe to catch up, and two tests saw its transfer report late |
| A voter is silent or slow | The old way | Without the holder's vote the majority reaches to the far region. In the simulation writes waited 140 ms in place of 86 |
| The target is farther away than the holder's majority | The old way | The word would take longer than the commit. Between east and west, posts waited 165 ms in place of 131 to 145 |
| The holder is slow, starved or clogged | The old way | Writes would wait for its word, and it is the node that they are being taken from. So moves away from slow nodes gain nothing |

If no ping comes, the holder gives up after two round trips and 100 ms. If no word comes, the target asks the voters after 200 ms, or as soon as the holder has timed out.

## What it gained

These are the worst waits of a read and of a write in the simulation, in ms, over six seeds, at a round trip of 30 ms.

| Case | Before | After |
|---|---|---|
| A move within the region | 77, 80 | **3**, 82 |
| A move to the next region | 105, 110 | **36**, 110 |
| The holder dies 20 ms into a move | 79, 179 | 130, 176 |
| The target dies 20 ms into it | 343, 381 | 151, 350 |
| The next region dies as it begins | 149, 152 | 78, **218** |

Real nodes ran `test/bench/moves` with 1,200 ranges and 8,000 requests a second, on four shared cores. The builds took turns, with two seeds. Cells are the worst read and post of each run, in ms. No request failed.

| Part | 1fd42def | With moves that keep serving |
|---|---|---|
| No ordered move | 104, 89; 18, 72 | 32, 92; 24, 98 |
| Ten moves within a region | 77, 86; 80, 89 | **18**, 84; **25**, 87 |
| A drain | 119, 105; 81, 79 | **23**, 76; **22**, 109 |
| Its end | 91, 89; 79, 72 | **20**, 79; **31**, 92 |
| Six moves between regions | 137, 145; 122, 131 | 43, **167**; 31, **165** |

The first row had 29 balancing moves in the first and last of the four runs. The last row led to the rule for far targets, and was not run again with it.
Within a region both targets are met at this size. With 12,000 ranges and 40,000 a second, the worst wait of any request while a node's leases went home was 79 to 128 ms on 32 cores, against 84 to 139 before.
On 16 cores it was 112 to 162 ms against 82 to 127, which **misses** the target for posts. That run still waited for a majority without the holder before the ping.
