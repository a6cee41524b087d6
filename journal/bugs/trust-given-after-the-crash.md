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

## Starts that are out of order

A start was no news if an earlier one had been dated by a clock that was ahead, and a majority's disks were restored from before that one. A test then lost the write with no file.
A node now guards its copies for as long as the latest start is dated ahead of its own clock. So one start under a wrong clock costs as much as keeping the flag until that date.

| Other option | Why not |
|---|---|
| Take any lower date for news, and raise the word so that it spreads | A node that has yet to hear the latest word has a lower date too, so the nodes could keep raising it for ever |
| Have a node that knows the earlier start raise the word when it meets the trusted disk | Such a node refuses a disk from before that start, so it is never in the majority |
| Pass on every start, and order none | The list would grow with each restart of a trusted node, and it goes with every answer |

## What remains

The word is still missed if the later start is dated before the earlier by a clock that is behind, again with a majority restored, which the guarantees assume away. That is `trusted-start-dated-behind`.
It is also missed if only nodes of 0.3 could pass it on. They send the same bytes whether or not a disk was trusted meanwhile, so a node could only save every write in doubt throughout each upgrade from 0.3, and raise an alarm for it while any voter is down.
That is `trusted-start-goes-unheard`. The two first shared one mark, under which a fix of either would have gone unnoticed.

## Tests

`TestALastWriteIsSavedThoughItsNodeNeverSawATrustedDisk`, `TestALastWriteIsSavedThoughAnEarlierTrustedStartWasDatedAhead` and `TestWordOfATrustedDiskIsNewsOnlyOnce` are in `internal/store`, and `TestWordOfATrustedDiskPrecedesAllElse` is in `internal/net/transport`.
The story above was run once on real processes with each program, with the trusted node gone and the other two restarted. The write was in `conflicts/` only with the fix.
