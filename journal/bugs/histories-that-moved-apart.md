# Two histories that have each moved replicas both go on serving

**Found by** an independent test of rollbacks, by a model. It is fixed, apart from the cases under "What is left", which kept the name `histories-that-moved-apart`. Release 0.3 [deleted this arbitration](../recovery-epochs.md), so the files and tests below are those of 0.2.

## How it showed

Of nine nodes, four were down for longer than `--dead-after`, and their replicas were rebuilt on the others. One of those was then rolled back, and ran with the four until they
had rebuilt the others' replicas. A minute after all had returned, three ranges still had two holders, and writes through both sides succeeded. Four more had settled with no
conflict file, so one side's acknowledged writes were gone.

## Cause

Two histories were reconciled by an election, or by the messages that their replicas exchange. Here each has a majority without the old disk, and neither addresses the other's nodes.
Where one does, both may have given the same replica ID to different nodes, and the message is dropped. Otherwise its sender is told that it has been removed. Only the
witnesses have a doubt, so on the other side that deleted the replica with no file.

## Fix

| Part | Where |
|---|---|
| Two committed descriptors can prove a fork: they differ at one generation, or the later has a replica that the earlier has removed or has on another node | `ranges.Diverged` |
| A replica that such a descriptor removes, or such a snapshot replaces, keeps its keys first, with or without a doubt. [Not every such removal counts](removal-by-a-history-that-lost.md) | `store/fork.go` |
| `status` names the ranges with two holders. It asks both twice, so a lease that has moved does not count | `admin/rivals.go` |
| A node that knows of a rollback takes the same census every 10 s, and has one holder log `Outbid`, which raises its generation above the other's | `node/rivals.go`, `admin/rivals.go` |
| Every node is shown the result. A replica of the other history gives way if no generation in its log is as high | `store/fork_apart.go` |

The last rule is why both cannot give way: a majority of the history with the highest committed generation has that in its logs. The higher generation
also settles ties for caches and the directory, which order descriptors by it alone.

A cluster with one history has three guards. No node looks. A look would find no descriptors that have diverged, and no holder whose replicas have all been removed.
The holder and each replica check the descriptors again for themselves.

## Ideas that were dropped

| Idea | What it lacks |
|---|---|
| A holder finds the conflict when it publishes its descriptor | The directory can have two histories too, and system ranges are not in it. A holder that was only cut off does not publish again |
| Take a message from the wrong node for proof | It says neither which side should give way, nor anything where no message is sent |
| The lower generation gives way, with no entry | Both go on changing, so each can see the other ahead. After a tie, caches would keep the loser |

## What is left

- **Both histories have split the range, at different keys.** A replica gives way as a whole, and ranges never merge, so neither of two parts that cross can replace the other. Splitting one
  again would need a new range ID, from a counter that both histories have used. Their halves may already share IDs, which nothing reconciles. That was not built.
- **One has split, and has replaced every replica ID that the other gave out.** The other then looks like its ancestor, and is too wide for a half to replace.
- **No running node knows of the rollback.** Looking in every cluster would give up the first guard.

`status --check` fails in each. `TestHistoriesThatSplitAtDifferentKeysAreReconciled` in `internal/ops/admin` is expected to fail.

## Tests

`fork_apart_test.go` in `internal/store`, `rivals_test.go` in `internal/ops/admin`, and `divergence_test.go` in `internal/base/ranges`, which also checks random single histories for a false proof.
None runs the node's loop in `node/rivals.go`. That was checked on nine real processes: the first case, and others with a split in one history, with the directory forked too, and with the witnesses
paused and not restarted. In each, every node read every later write, the losing value was in a file, and `status --check` succeeded once the files were deleted.
With splits at different keys in both, one pair of ranges kept two holders, and `status` named it.

## Cost

One new kind of log entry, and two calls between nodes. A node that has learned of an old disk takes a census every 10 s for as long as it keeps its ID.
If the ranges that are served do not fit end to end, `status` lists the replicas once more.
