# Saved copies took several times the room of their data

Found by an independent test of upgrades, by a model.

## How it showed

A node with 79 MB of state was far behind in an upgrade from 0.2. It wrote 191 MB to `untraced/`, and then waited for room.

## Cause

Tables are compressed, and saved copies were not.

## Fix

Copies are written with gzip at its fastest level. `recover show` tells them from earlier releases' files by their first two bytes. Earlier programs cannot show the new files.

A copy still needs room, and starts only if there is enough for it uncompressed. The test with 79 MB was not repeated.

## Tests

`TestASavedCopyIsCompressed` in `internal/store`, and `TestACopyThatAnEarlierReleaseSavedUncompressedIsRead` in `internal/storage/state`.

**Left.** An independent test, by a model, found that a node does not try to save a copy unless there is room for that one range uncompressed. A copy of 366 KB therefore waited with 30 MB to spare.
The check stays, since without it a node would fill that room again and again with a copy that does not fit.
