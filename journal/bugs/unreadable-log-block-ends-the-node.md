# A log block that could not be read ended the node at every start

Found by an independent test, by a model.

## How it showed

Reads of one old segment failed with EIO. The holder exited when a follower returned and needed those entries, and so did every later start. With wrong bytes in the same place it stayed up.

## Cause

The log took only a failed checksum for damage. A real bad sector gives EIO, which the state's tables already allowed for.

## Fix

EIO and EBADMSG from any read of the log are damage. A load drops the applied entries, and the follower gets a snapshot. A start reads such a segment a block at a time, and fills the bad blocks with zeros, which can never pass for a torn write. It then skips the writes that nothing needs, or else the node rejoins.
In a segment of the first format zeros could pass for the end, so there any bad block is corruption.

## Test

`TestABlockThatCannotBeReadIsDamageLikeAnyOther` in `internal/storage/raftlog`.
