# A damaged identity file stopped its node for good

**Found by** a review of the journal and documents, by a model.

## How it showed

With a byte of `identity` changed, or the file cut short or removed, the node exited at every start, though its log and state were whole. The manual and
the independent check had been changed to expect that.

## Cause

The file had one copy.

## Fix

`identity.spare` is a second. It is written first, so it is never older than a change that has taken effect. A start reads it if the first cannot be read, and
writes both again. With both lost the node still exits and changes nothing, since it cannot tell that the directory is a node's. A directory of 6117f8f gets its spare at its first start.

## Cost

Each change of identity, of which a start has two, writes and syncs two files in place of one. This was not measured.

## Test

`TestEitherCopyOfTheIdentityIsEnough` in `internal/node/datadir`. The independent check's `identity` fault again expects the node to return as itself, and `identities` harms both files.
