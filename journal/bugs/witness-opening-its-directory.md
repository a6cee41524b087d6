# A starting node did not wait for a witness that was opening its directory

**Found by** an independent test of [the wait for loading peers](loading-witness-is-passed-over.md), by a model.

## How it showed

A node's block device was rolled back, and all five nodes started together. The two that had seen its later state had syncs of over a second. It voted without them,
and an acknowledged write was lost.

## Cause

A node says that it is loading for 3 s after it starts, and for 3 s after each use of a file while it opens its log and state. The syncs that open the directory come first,
and did not count. On a slow disk they took more than 3 s, so the word had lapsed before the load began.

## Fix

Every use of a file counts, from the start of the process, and again when it takes a new identity.

## Cost

A start that needs such a witness waits for those syncs too. This was not measured.

## Test

`TestAWitnessThatIsStillOpeningItsDirectoryStopsARolledBackDisk` in `test/faults`, which fails without the fix. The finder's script passes with it.
