# An untraced history raised no alarm, and was not always saved

**Found by** the work on [lineages](../lineages.md), by a model. Release 0.3 listed it as two known issues.

## How it showed

With no word of the restored disk, a snapshot from 0.2, a removal in the directory or a new leader's append replaced a history, and `status --check` passed. `node decommission` called the directory deletable.
In an upgrade, copies beyond 1 GiB were not saved at all. Last writes were lost to a crash, or after 64 MiB more.

## Cause

Nothing told such a copy from one that was only behind, so the saving was made cheap and quiet. The alarm rested on word of the old disk, which can die with the nodes that had it.

## Fix

Nothing goes until its file is synced, and there is no bound but the disk. The alarm needs no word, and lasts until the copy's voters have all run together. `node decommission` waits for such files, and names the quiet ones.
[The design](../one-way-to-discard-a-copy.md) has the options, the wrong guesses and the case that is left.

## Tests

`fork_untraced_test.go` and `fork_saving_test.go` in `internal/store`.
