# Evaluating a write once, and logging its effects

This replaces [shared lookups](shared-lookups.md).

## The problem

Every replica evaluated every batch, with the holder's lookups to save it the reading. That had three faults.

- A follower whose evaluator read one key more or fewer than the holder's reported corruption, and its node gave up its
  disk. Two builds side by side could have done that to four replicas at once.
- The meaning of a batch was part of the log's format. Fixing nested conditions, or adding integer conditions, would
  have needed a second replicated evaluator.
- A slow batch ran in the one lane that applies, on five nodes, and again at each restart.

The earlier entry turned down logging effects because it is "a new way to be wrong about money, and one more hop". Both
objections shaped this design.

## Where the evaluation runs

| Option | |
|---|---|
| On the loop | It would wait on the disk at a cache miss, and the loop must never do that |
| In a lane of its own, fed by the loop | A write would visit the loop twice before it is proposed. A busy loop turns once a round, so that adds up to 3 ms, and two hand-offs |
| **On the caller's goroutine, with a queue for each range** | Chosen. The first caller to find the queue idle empties it, and the others leave at once. There is no extra hop, ranges evaluate in parallel, and a slow batch holds up one range |

The first two were ruled out by argument, and not built. The price of the third is that the loop sees a write only after it has
been evaluated, when it is too late to refuse it: later writes already rest on it. So the loop publishes a flag, for the node and for
each range, that sends writes through its admission first. It raises the flag when it would have refused. The
overshoot is what was evaluated in one turn, and the bytes in flight are counted at evaluation.

## Keeping the order

Evaluation order must be log order, and a write must see every write before it.

- The pipeline keeps the effects that the engine lacks in a B-tree, and evaluates over them. It needs no view of the engine at one
  instant, since the only keys that can change under it are those in the tree.
- It opens only when the engine has every write in the log. It closes at a move, a split or the end of the term. Writes that were
  evaluated and not proposed are then routed afresh.
- A split could have gone through the queue as a barrier, which would let the left half go on taking writes. Closing is far
  simpler. It costs the left half one commit, while the right half waits for an election anyway.
- Each write and split names the entry that it was evaluated over, by index and term, and applies only if that was the last.
  Raft's log matching already implies this, so it is a second guard.
- A duplicate, a reused ID and a failed condition all go through the log as entries, with or without effects. Their answers may rest
  on an entry that never applies.

## Planted bugs

Each was put in alone, and the simulation was run on 60 seeds.

| Bug | Seeds that failed |
|---|---|
| No pending effects | 42 |
| Answering at the proposal | 39 |
| Pending request IDs are not seen | 33 |
| Opening before the engine has caught up | 17 |
| A failed condition is not recorded under its ID | 8 |
| Pending effects are dropped at the commit, before the engine has them | 8 |
| A split does not close the pipeline | 0. With the name check removed too, 2 |
| One evaluated write in 97 is not proposed | 0. With the name check removed too, 9 |
| Opening over this leader's own unapplied writes, after a failed move | 0, with or without the name check. Those writes have nearly always applied by the time a move is given up |

So the name check turns two bugs that lose money into a refusal and a new lease.

The simulation used to put the attempt's number in each write, to see which attempt had applied. A reused ID is now refused, so its
clients go on doing that until they get that refusal, and then repeat the earlier attempts that were not refused.

## What effects cost

A short batch can write far more than it carries: 1,024 puts that keep a value of 1 MiB. Effects must fit in a log entry, so a batch may now
write at most 8 MiB. A lone range delete of many keys is logged as one span.

## Format 1

Logged requests still replay through the old rules, and store the old bytes with no checksum. Otherwise a replica that applied an entry before the
upgrade would differ from one that applied it after, and the scrub would call one of them damaged.

The revision used to be the log index, and a read reported the index that its replica had last saved. Replicas save at different entries, so it could go
back at a failover. It is now a counter that only writes move. Until a range's first new entry it follows the index, which brings all replicas to one value.
