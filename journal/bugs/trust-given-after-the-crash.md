# A node that was down while a disk was trusted erased its last writes

Found by an independent test of [the rule for discarding copies](../one-way-to-discard-a-copy.md), by a model.

## How it showed

Three nodes acknowledged a write and crashed. One was restored from a snapshot, started with `--trust-disk`, and went on with the other two voters. When the first two returned, the write was cut from their logs, with no file and no alarm.

## Cause

A node guarded its copies only if it had itself heard a peer claim a trusted disk.

## Fix

Each node keeps the latest start of any node with the flag, as that process's ID, in `log/trust`. It goes with every handshake and in the header of every answer between nodes, so it comes before any append, snapshot or answer of the range directory.
A node to which it is news guards its copies at once, until all its peers have run together. Files that were set aside before that start are kept too.

| Other option | Why not |
|---|---|
| Pass on that a fork is possible | Nodes would keep telling each other for ever, or would have stopped before the absent one returned |
| A field in each frame | Release 0.3 cannot read it, and a removal can be read in the directory before any frame comes |
| Always save | Clusters that never trust a disk would write a file at most failovers |

## What it costs

A cluster that has never used the flag sends and stores nothing more. In any other, each start with the flag has every node guard its copies for at least three seconds, and so does a node's joining.

From reading, the word is missed in two cases. Nodes of 0.3 do not pass it on. And a start is no news if an earlier one was dated by a clock that was far ahead, and the restored disk is from before that one.

## Tests

`TestALastWriteIsSavedThoughItsNodeNeverSawATrustedDisk` and `TestWordOfATrustedDiskIsNewsOnlyOnce` are in `internal/store`, and `TestWordOfATrustedDiskPrecedesAllElse` is in `internal/net/transport`.
The story above was run once on real processes with each program, with the trusted node gone and the other two restarted. The write was in `conflicts/` only with the fix.
