# Two histories that have each moved replicas both go on serving

**Found by** an independent test of rollbacks, by a model. It is open, as `histories-that-moved-apart`.

## How it shows

Of nine nodes, four were down for longer than `--dead-after`, and their replicas were rebuilt on the others. One of those was then rolled back, and ran with the four until they
had rebuilt the others' replicas. A minute after all had returned, three ranges still had two holders, and writes through both sides succeeded. One run left no conflict file.

## Cause

Two histories are reconciled by an election, or by the messages that their replicas exchange. Here each has a majority without the old disk, and neither addresses the other's nodes.
Where one does, both have given the same replica IDs to different nodes, and the message is dropped.

## What was considered

No code was tried.

| Idea | What it lacks |
|---|---|
| Look each doubted replica up in the directory, as is done for one with no leader | Only the witnesses have a doubt. If their generation is the higher, the other side would be deleted as removed, with no file |
| Take a message from the wrong node for proof of a conflict | It says neither which side should give way, nor anything where no message is sent |

A holder could find the conflict when it publishes its descriptor: the directory then has another of the same generation, or a later one while this holder still commits.
The two generations are often equal, so that needs a rule for ties, and a way to have every replica of the loser keep its keys and leave.

## Test

`TestTwoHistoriesWithNoMemberInCommonAreReconciled` in `internal/store` is expected to fail.
