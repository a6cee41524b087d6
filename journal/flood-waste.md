# Work that a flood wasted

## The problem

With [windows](windows.md), a flood no longer stopped the cluster. But from 120 clients it still kept only 47 to 84% of capacity, and failed thousands of the steady clients' requests.
The nodes were 100% busy, and a profile showed no one large cost. They usually made more writes than their goodput accounted for: once 91% of capacity, for a goodput of 47%.

| Waste | Change |
|---|---|
| On a full node a post queues for 0.3 s and replicates for 0.4 to 0.8 s. At 1 s its client sent a copy through another replica, which forwarded it to the same holder. Credit allows one copy for ten results, and that is one for every two posts | A copy waits for 4 s while the client has a backlog for that node, and the node is answering |
| A flooding client sends its oldest request that has 600 ms left, so all its requests have just that. Many posts were replicated after their callers had gone | While it is passing requests over, a client sends those that have 1.2 s left, or half of their timeout |

Both were found by reading the router, and went in together. Neither the copies nor the late answers were counted.

## Results

Six nodes had half a core each. Sixty steady clients offered half of capacity with a timeout of 5 s, and for 10 s sixty others brought the total to three times capacity, with a timeout of 2 s.
Each row is one run, on cores of its own in a busy virtual machine. No answer was wrong. The builds also differ by other work on the cost of a request.

| Build | Capacity | Goodput | Writes | Steady requests failed | Leases lost | Refusals |
|---|---|---|---|---|---|---|
| Before | 31,200 | 81% | 83% | 14,067 | 289 | 76,944 |
| [Flow control](flow-control.md) and [wider windows](hot-clients.md) | The same, assumed | 84% | 97% | 0 | 0 | 47,773 |
| The same changes, 15 minutes later | The same, assumed | 66% | 73% | 20,204 | 0 | 79,771 |
| With both changes above | 24,100 | 137% | 149% | 0 | 0 | 18,945 |
| The same, later | 32,300 | 115% | 118% | 0 | 0 | 16,063 |

Capacity is measured in a closed loop just before, and is noisy, so a goodput above 100% says only that little is wasted.

**Normal service within 3 s is still missed.** In the last two runs, waits fell under 1 s about 3 and 4 s after the flood. But in each, some node later stalled its clients for 1.0 to 1.5 s at half load.
Those nodes were collecting garbage or had just done so, and synced 5 to 20 times a second in place of 50 or more. The cause was not traced further.

With six clients, one run on another machine met every target before the last two changes: no failure, no lease lost, and normal service after 1.1 s. Its goodput of 163% shows that
capacity had been measured too low, so that flood was nearer twice capacity than three times.

## Trials that did not help

[One patch](attempts/flood-trials.patch) has them all. Runs of one build differ by more than these do, so none is shown to be worse either.

| Trial | The idea | Goodput, and steady requests failed | Without it, just before |
|---|---|---|---|
| The gate's trickle grows with the writes that the node follows | A shut gate starves a node's own clients while following is free | 79%, 4,397 | 84%, 0 |
| One worker in place of two | The loop gets more of a saturated core | 67%, 30,766; and 97%, 1,330 | 66%, 20,204; and 130%, 147 |
| Both | | 115%, 0 | 130%, 147 |
| A follower stays paused for 3 s after it was last strained | Each pause costs a ping and a read for every range | 69%, 34,496; and 94%, 3,570 | 66%, 20,204; and 130%, 147 |

The wider trickle is the one to try again on a quiet machine. With one worker it cut refusals from 52,294 to 14,361.
