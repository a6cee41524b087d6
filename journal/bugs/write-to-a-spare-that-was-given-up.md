# The log could sync a write to a file that its manifest no longer named

**Found by** the log's randomised model test, which failed once in CI.

## How it showed

`TestAgainstModel` said that an entry which should have been cached was not, and that it could not reproduce this. Its simulated power cut visits files in a map's order,
so the same seed failed in 11 runs of 100. Longer runs failed after 645 to 2,572 cases, where CI draws 100, and shrank to three steps: sweep a full disk, fail in the sweep, and write.
The write was synced, and gone after a restart with no power cut.

The first guess was a fault in how replay fills the cache. That check only came first: the entry was one that the lost write had discarded.

## Cause

On a full disk a sweep takes the spare segments out of the manifest. If the new manifest was renamed into place and the sync of the directory then failed, the log still believed
the old one. The next write could start a spare, which `Open` removes as a leftover.

A failed sweep stops the node. So to lose an acknowledged write, the write had to finish before the sweep's error reached the store's loop. That was not shown on a real node.

## Fix

Before a manifest is written, the log gives up the spares that it will not name. A write that needs one then fails with the sweep's error.
The other changes of the manifest only add spares, which count once it is durable, or drop segments that no write uses.

It costs nothing.

## Test

`TestNoWriteIsLostAfterTheSparesCouldNotBeRemoved` in `internal/storage/raftlog` fails the disk at each of the sweep's operations. Two of them lost the write.
