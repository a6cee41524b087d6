# Saved copies took several times the room of their data

Found by an independent test of upgrades, by a model.

## How it showed

A node with 79 MB of state was far behind in an upgrade from 0.2. It wrote 191 MB to `untraced/`, and then waited for room.

## Cause

Tables are compressed, and saved copies were not.

## Fix

Copies are written with gzip at its fastest level. `recover show` tells them from earlier releases' files by their first two bytes. Earlier programs cannot show the new files.

The test with 79 MB was not repeated.

## Tests

`TestASavedCopyIsCompressed` in `internal/store`, and `TestACopyThatAnEarlierReleaseSavedUncompressedIsRead` in `internal/storage/state`.

## A copy that would fit was refused

An independent test, by a model, found that a node did not try to save a copy unless there was room for it uncompressed. A copy of 366 KB therefore waited with 30 MB to spare.
Without any check, a node would fill that room each second with a copy that does not fit. So a copy that may not fit is first compressed into nothing, and stops at the limit. That costs CPU for as long as it waits.
The finder's script now saves the copy. `TestACopyIsSavedIfItFitsOnceItIsCompressed` fails without the fix.
