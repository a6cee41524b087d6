# Heirs by capacity, and moves that help

On 90 machines, 0.2 sent all 40,000 leases of a lost region to one other region. Fourteen nodes then refused 223,000 attempts while the median machine had 1.7 cores idle.
With no fault at all it moved 7,400 leases in the first minute, and a hot node gave away 1,170 of its 1,333 while it had two cores idle. Both had one cause: nothing knew what a node could serve.

## Measuring capacity

A node divides its work by its CPU time, and multiplies by the idle time of the cores that it may run on. So tunnels, neighbours and the host's share count without being named.

- **Averaging the spare cores was wrong.** Six seconds into a rush, a node with a tenth of a core idle still claimed 8,400 requests a second while it served 4,400. It remembered nearly four idle cores from before it was pinned. The busy share is averaged now.
- **CPU is not proportional to load.** Nine one-core nodes were 78 to 88% busy at 27,000 requests a second, and 85% at 45,000, on a noisy machine. Rounds cost the same whatever they carry. A first version that ignored this sent nine tenths of a dead
  node's leases abroad. The estimate now sets 0.3 core aside as overhead. That figure is a rough fit, from before one goroutine drove the node.
- **Noise moved leases.** With one memory of 2 s, the model moved 768 of 120,000 leases in its second minute at 800,000 requests a second. With 15 s while the work is steady, it moved 13 and 50 of 30,000.

## Agreeing on an heir

| Option | |
|---|---|
| Each follower ranks the survivors by the loads that it has heard | Not built. Reports differ by a beat, so two would stand at once, and followers do not see a range's reads |
| A fixed half of the ranges take their third choice | Not built. A quiet cluster would pay 75 ms for nothing |
| The holder plans, and names heirs in each extension | Chosen. Followers agree because their logs do. It costs about 4 bytes an extension, and no replicated state |

A region's nodes leave their load to the same peers. So each tells a peer what it would leave, and the peer tells each what the others would.

When a peer is full, either the lightest ranges or the busiest can be turned away. In the model at 800,000 a second, with two seeds, turning the lightest away changed 73 and 148 heirs a second and sent 545 and 1,376 leases to their third region.
Turning the busiest away changed 18 and 44, and sent 235 and 1,093. One run of the first on real nodes was no better. The busiest go, which needs [relayed entries](election-storms.md#uneven-logs).

At first every change of heirs renewed its lease at once. That was 1,300 to 1,700 renewals on the one node that was traced, in the second after a region left or returned. Only 64 are hastened now. The gain has not been timed.

## The model

`go test ./internal/rules/balance -v` runs the real planner and keeper for 90 nodes in about a second. `-ranges` and `-seed` vary it.
These are 120,000 ranges at 400,000 requests a second, with two seeds. It was not fitted to the 7,400 moves of the real run.

| Moves | 0.2's rule | Now |
|---|---|---|
| First minute | 7,977 and 6,370 | 30 and 29 |
| Second minute | 504 and 493 | 20 and 0 |
| In 30 s while the hottest node is down | 1,922 and 1,604 | 0 and 28 |
| In 45 s after its return | 2,191 and 2,263 | 1,349 and 1,344 |
| The busiest node's share of its cores | 0.57 and 0.56 | 0.60 and 0.57 |

A failed node's heirs used to pass its leases on around the ring, and fetch them back later. A receiver must now be below the mean of the giver's neighbours, in which a node that is away counts as empty.

With 9,000 ranges, dearer requests and four seeds, the survivors of each region's loss in turn lacked 0.6 to 4.1 cores in all by policy alone, and 0 to 0.2 with heirs.
For each node's loss in turn they lacked 0.5 to 1.7, and none.

## On real nodes

These are nine one-core nodes at 45,000 requests a second, with 15% of each core taken. A merchant with 4,500 requests a second passed over its busy neighbour in three kills of four, and was served 0.49 to 0.65 s after its holder's last frame.

**Heirs showed no gain there for a lost region.** Its worst wait was 1.9 s in the last run without them, and 1.1 to 2.8 s in [six with them](election-storms.md#results). The return was no better with them, and may be worse: 0.9 s against 1.6 to 5.4 s.
The elections took the time, and not the load after them. The fault also came 7 s after the load began, and in two of those runs the plan still sent nearly everything to the second region. Nothing has run on 90 machines.

With no fault, at 42,000 a second and one hot merchant, 32 and 63 leases moved in the last 20 s of two runs. Release 0.2 moved 517, and the target is 20.
