# A backlog waits in the client, behind a window

## The problem

In 0.2 nothing bounded what clients sent to a slow node. Each client could reroute 65,536 requests, and a node decoded a request before it could
refuse it. So 120 clients at three times capacity left six nodes with 27% of their goodput and 7% of their writes. They refused 4.5 million attempts,
lost 9,021 leases, and had not recovered 10 s after the flood.

## The decision

A caller keeps at a node what that node answered for it in the last 200 ms, plus its part of 512. [The code](../internal/admission/window.go) has the rules.
Measuring the window in time means that it needs no estimate of what a request costs, or of how fast the machine is.

| Question | Choice | Why not the other |
|---|---|---|
| What does a node do with requests beyond the window? | It reads their tags and refuses them undecoded | Not reading the socket would be cheaper. But a socket holds thousands of requests, which would be served after their callers had gone, and system requests would wait behind them |
| When does it enforce windows? | Once it has been full for 200 ms | A client of 0.2 sends a failover's whole backlog at once, and each refusal would cost it 100 to 200 ms |
| Does a write hold its room while it replicates? | Yes | Most of its cost comes then. This is what lets the limit on writes go |
| How is the spare part shared? | All that is unused, and at least an equal share | Equal shares alone would make a burst on an idle node wait for several round trips |
| What of a request that is nearly out of time? | It goes last | Oldest first would otherwise serve only requests about to expire. Failing it at once would also fail some that a short failover had held up |
| Whose window does a node use for its callers? | One for each connection | With one for the node, a flood of etcd calls would hold up every other connection's |

These were settled by reasoning. Only the design as a whole was measured.

## The controls that went, and those that stay

| Deleted | What does its job now |
|---|---|
| The adaptive limit on writes | Writes in flight take room in their caller's window |
| Credit for repeats, and holding new requests back for it | A refusal takes one from the window, and is forgotten as answers are |
| Recalling long sleepers | A retry keeps its place, since the oldest call goes first |
| The scan class | Nothing. Lists that gave way would only fill the window that balances need |
| Three limits on waiting: 100, 400 and 500 ms | One of 750 ms. A queue of 300 ms is the normal state of a full node |
| The gate's shorter grace after it had shut | One grace of 100 ms |
| Peers' lag as a reason to shut the gate | Nothing. Holding this node's reads back does not help a peer |

| Kept | Why |
|---|---|
| The gate | Windows bound only the node's own callers. Following others' writes can still starve its loop or its applier |
| Credit for reroutes and copies | Retries go first in a window, so those for a range with no holder could take every turn |
| The limits in bytes on writes, backlog and memory | A window counts requests, and 512 of them can be gigabytes |

## What else the traces showed

- **A moment's suspicion cost a detour for every range.** A client trusted no holder that it had learned before the node fell silent. With 120 clients,
  half to nearly all of the steady clients' attempts were detours, and the nodes stayed overloaded at half load after the flood. Now a client goes straight
  back to a node that is serving again, unless it has seen another serve in its place. That alone did not end the detours, since starved nodes still
  said that they had stalled. With [that fixed too](judged-by-work.md), detours were 3 to 17% of attempts.
- **Taking turns made a frame for every one or two answers.** The answer to a request that has queued for 100 ms now waits for its stream's next beat, if more are behind it.
  Its gain was not measured by itself.
- **The alert on overload counted refusals,** which a client with a window seldom gets. It now counts delayed requests too.

## Floods

Six nodes had half a core each, on a 32-core virtual machine of their own. Steady clients offered 13,300 requests a second of profile `day`, with a timeout of 5 s.
For 10 s as many other clients brought that to 79,800, with a timeout of 2 s. Each row is one run, and no answer was wrong.

Percentages are of 26,600 a second, which this build answered in a closed loop just after such a machine had started. The first runs on a new machine were
much the slowest, for a reason that was not traced. So **the later runs were probably nearer twice the capacity than three times**, and only large differences count.

| Nodes | Clients | Goodput | Writes | Steady requests failed | Normal after | Leases lost |
|---|---|---|---|---|---|---|
| 0.2 | 120 of 0.2 | 27% | 7% | 173,950 | over 10 s | 9,021 |
| 0.3, early run | 6 | 105% | 102% | 1,959 | 6.8 s | 0 |
| 0.3 | 6 | 165% | 176% | 0 | 2.1 s | 0 |
| 0.3, two early runs | 120 | 65%, 66% | 73%, 70% | 10,019, 21,064 | over 9 s | 0 |
| 0.3 | 120, of which the flood is 0.2's | 113% | 125% | 6,448 | 3.6 s | 0 |

The last three runs were on a machine whose other cores were overloaded, at three times the 18,300 a second that had just been measured there:

| Clients | Goodput | Writes | Steady requests failed | Normal after | Leases lost |
|---|---|---|---|---|---|
| 6 | 113% | 114% | 4,431 | over 9 s | 0 |
| 120, two runs | 47%, 61% | 66%, 101% | 35,216, 69,917 | over 9 s | 539, 1,557 |

Why those leases were lost was not traced. Four earlier floods from 120 clients on that machine lost none. Three of them were before busy nodes
[gave up their longer timeout](judged-by-work.md), which is the first thing to check.

**The targets are not met,** but for one run with six clients. They are 90% of both, no steady request failed, no lease lost, and normal service after 3 s.

The failed requests come from replication. In the traced runs, the nodes that had CPU served 5,000 to 9,000 requests a second, and their writes left a node of the central region
with its applier up to 1.1 s behind. That node's gate was shut for most of each second. Its own callers' writes then filled their windows, so it served as few as 100 to 500
requests a second. Nothing tells a leader to slow down for one follower.

Two simple forms of flow control were tried, with 120 clients. Each keeps only 64 KiB of a node's writes in flight while any of its peers reports strain.
A third change has a client send no copies while it has a backlog. [The patch](attempts/writes-wait-for-strained-peers.patch) has all three.

| Writes wait while a peer is | Copies | Goodput | Writes | Steady requests failed | Normal after | Leases lost |
|---|---|---|---|---|---|---|
| Strained, early run | Yes | 83% | 60% | 11,902 | 6.4 s | 5 |
| Strained | No | 135% | 107% | 1,112 | 3.5 s | 0 |
| Busy | Yes | 189% | 72% | 9,257 | 6.3 s | 4 |
| Busy, two runs | No | 180%, 185% | 72%, 81% | 9,206, 7,721 | 6.2 s, 5.1 s | 32, 0 |
| Never | No | 131% | 138% | 548 | 3.3 s | 26 |

None was kept. Holding all writes back fails the steady clients' posts in place of their reads, and with six clients it failed 282 and 3,627 requests where none had failed.
What is needed is credit for each follower, which a leader takes from the callers that send the most. The lost leases in these runs were not traced.

## 10,000 clients

Ten generators each had 1,000 clients and sent 2,000 requests a second to nine nodes. On cores that other work also used, half of the requests failed. The traces showed this:

1. A node that was short of CPU said that it had stalled. Thousands of clients then dialled its peers, and sent their requests round it.
2. With a limit of 20,000 open files a node took only 4,375 such clients, and its own region already had over 3,000. For each dial beyond that it searched
   all its connections for a closed one, which took 12% of its CPU.
3. Each stream with a request waiting is sent a frame every 50 ms. A generator that had been getting 3,000 frames a second got 10,000, of which a few hundred had answers.

The first is [fixed](judged-by-work.md). For the second, such a node now takes 6,958 clients, and rests between searches. The third remains, since the client's timeout of 250 ms depends on those frames.

On a machine of its own, with 16 cores for the nodes and 16 for the generators, all 360,034 requests of one run were then answered. Each generator's median wait
was 1.8 to 2.4 ms, its p99 45 to 150 ms, and its worst 109 to 374 ms, first requests included. The failing run was on a busier machine, so the pair does not show what each fix gains.

A quiet client still loads every route, which is about 200 KB for 12,000 ranges, unless it is `Lazy`. About one request in seven from such clients went first to a node that did not hold the lease.
