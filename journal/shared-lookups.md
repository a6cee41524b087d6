# Evaluating a write once, or on every replica

## The problem

Each replica evaluated each batch. Applying was 34% of a node's CPU at 60,000 requests a second on
five nodes, and two thirds of that was Pebble lookups that gave the same answers five times over.

## Options

| Option | |
|---|---|
| Evaluate on every replica | Built first: 75a7e4a |
| Evaluate before proposing, and log the effects | Not built. Posts to one balance must pipeline, so the holder would evaluate on top of writes that have not committed, and undo that when one is lost. That is a new way to be wrong about money, and one more hop before each proposal |
| Evaluate in log order, and share the lookups | Chosen: 91094fc |

The holder applies as before, and records what each read found: about 40 bytes for a post. It sends
that to the followers, and holds back the news of the commit until it has. Followers learn of a
commit only with the next entry anyway. They run the same evaluator over the recorded answers. One that
lacks them, after a lost frame or a failover, reads for itself. So the log's format and the argument for
safety do not change, and a follower whose data is not cached no longer reads its disk.

Five nodes, 1,200 ranges, no delay, profile `day` at 60,000 requests a second. One run each on a shared machine:

| | Every replica reads | Shared lookups |
|---|---|---|
| Applying, as a share of CPU | 34% | 19% |
| Lookups for writes | 21% | 3.5% |
| Requests a second for each core | 5,208 | 5,657 |

The data was all cached, which flatters the loser.

## What it nearly broke

Raft's membership changes are safe only if a follower that has one change knows that the one before
it committed. Holding back the commit could hide that, behind a long backlog of writes. A review found
it. The commit is now never held back past a membership change.
