# One loop for every range

## The problem

A node has 6,667 replicas, 0.1 core and 20 syncs a second to keep them leased, and must stop
leading within a second when its disk stalls. The Raft library expects a tick for each group
and a caller that waits for the disk. Pinging every group ten times a second would alone
cost about a fifth of a core.

## Options

None of the others was built. They were ruled out on paper.

| Option | Why not |
|---|---|
| A goroutine for each range | Thousands of wake-ups a second, which cost more than the work |
| A pool of workers, and a lock for each replica | A peer falling silent touches thousands of replicas, in a lock order. The schedule cannot be replayed from a seed |
| Several loops, each with a share of the ranges | Each needs its own frames and syncs, or a lock on shared ones. The target machine has two cores |
| One loop that never waits on a disk | Chosen |

The loop was 9% of a node's CPU at 60,000 requests a second on five nodes, so it is far from
being the limit. Because it is one deterministic function of its inbox and its clock, the
simulation runs the real store.

## What followed from it

**Apply has two stages.** The loop decides each entry's fate from the descriptor and the
lease, which needs no disk. Only writes go on to a worker. A renewal is never written to
Pebble at all until the range's next write or checkpoint, and an acquisition waits for the
engine only if that range has writes queued.

**No ticks.** With `CheckQuorum` on and no ticks, followers ignore votes for ever. It is off,
and the store filters pre-votes instead, by whether it hears the leader's node. A follower
backs a candidate once the leader has been quiet for 400 ms but campaigns only at 750 ms, so
the first candidate is not refused by those who notice a beat later. A leader pings a range
only when a healthy follower has not acknowledged an entry in 500 ms.

**Snapshots go round Raft.** The library is always told that there is none. The store streams
committed state, reopens the group on it, and tells the leader as an acknowledgement. One rule
then covers a snapshot, a split and a crash between the two stores: if the log lacks the
state's last entry, discard the log and keep the vote. There are no half-made replicas, whose
votes a split would have to merge.

The wrong guess was that only a leader need send snapshots. If most voters skip a split, by
getting a later snapshot of the parent, the right half has no majority to elect one. The
simulation hit that in 3% of seeds. Candidates now send their state too.

**Old entries are loaded, not read.** Raft asks for entries from inside `Step`. Those that have
left memory are reported as compacted, read by a worker, and offered again.

**Truncation is local.** No entry in any range's log is spent on it.

## Result

Nine nodes with 6,667 replicas each, idle on a quiet 32-core machine: 0.075 core, 91 MB and 10
syncs a second each.

## A quicker handover

Raft tells a transfer's target to campaign only after it has acknowledged the last entry, which is a round
trip in which nobody serves. A merchant moved from east to west waited 300 to 410 ms. The order to campaign
now follows the release at once, and the wait is 220 to 230 ms. The first try trusted the leader's view, and
a test showed a target that had lost entries deposing the leader. The order now names the last entry, and a
target that lacks it ignores the order. Proposing the acquisition with the new leader's first entry would
save another round trip, and was not built: a leader must first apply an entry of its own term.
