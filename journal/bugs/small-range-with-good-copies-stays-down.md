# A small range stayed down with a good copy of everything

**Found by** an independent test of disk faults, by a model.

## How it showed

Four replicas had a flipped bit in a block of keys, and the fifth in a block of request IDs. All five logged that no replica had a good copy.

## Cause

A replica whose losses covered all its keys was taken for one that a comparison had condemned, and gave nothing to a salvage. But one bad block covers a small range too, and leaves its request IDs and transactions sound.

## Fix

`Condemn` lists the keys as lacking their request IDs as well, and only that makes a replica wrong as a whole. The file of losses keeps its format. A loss of exactly a range's keys also counts, since that is how 0.3 recorded it.

## Test

Two cases of `TestPiecesAddUpToTheRange` in `internal/storage/state`.

## Left as it is

From reading: one replica with both a bad block of request IDs and a bad block of keys, each of which covers the range, still passes for condemned. It then gives a salvage nothing, which is never a wrong answer.
That keeps the range down only if all four others have lost the same request IDs or transactions. To tell the cases apart would take a new field in the file of losses, which 0.3 must still read.
