# Living with a bad block

## The problem

In 6117f8f any corruption that Pebble reported failed every later commit, and the node set all its data aside. One flipped
bit on each of three nodes of five lost every range, though each had four good copies.
`TestThreeBadBitsCostOnlyTheirReplicas` shows that on the old program.

Ignoring the error is not enough. From the source of Pebble v2.1.7:

- A compaction that meets a bad block fails. Pebble then avoids those tables for five minutes, but not in level 0, where it tries
  again at once. Level 0 then grows until writes stall.
- An iterator loads the next block before it looks at its bounds, so the block also fails reads of its neighbours.
- Each failed read searches the block for a flipped bit. We measured 7 ms for a block of 4 KiB, and 1.0 s for one of 64 KiB.
- The report names the table and all its bounds. A table in level 0 can cover every range.
- An unreadable sector, or a file that shrinks while it is open, is not reported as corruption at all.
- A bad record in the manifest is taken for its end, and the tables after it are then deleted as unused.

## Options

Only the last two were built. The others were ruled out from the source.

| Option | Why not |
|---|---|
| Refill the replicas, and let compactions drop the old block | They read it first |
| Excise the block's keys after the refill | An excise removes the keys from every level, the new ones too |
| Excise them before the refill | It deletes good data in every other level: for a block of scattered writes, thousands of replicas. The good key on either side has to go as well, or iterators still load the block. And an excise ignores read errors when it looks for the bounds of what is left, so a second bad block would silently drop the rest of a table |
| Serve a corrected block from a layer over the file system | The same as overwriting it, with more state to keep, and a bad sector is never remapped |
| Rewrite the table | Pebble caches open tables and blocks by file number and offset, with no way to evict them. So the engine must be closed, and every lease on the node fails over |
| Overwrite the block with a valid, empty one of the same length | It works only for blocks of keys and for filters |

The first plan was to excise before the refill, as the simplest use of Pebble's own interface. It was dropped because it gives up
good copies.

## The choice

Blocks of keys and filters are nearly all of a large table's bytes, and are overwritten in place. Anything else has the table
rewritten while the engine is closed. Without its index, a table's blocks are found by their checksums, so that loses nothing.

An empty block uncovers older versions of its keys. So the block's extent goes into a file first, and every read checks that list
*afterwards*, at the cost of one atomic load. The list is outside Pebble, where the next bad block cannot take it. An entry goes
only when its keys have been deleted as a range, because a lost deletion can uncover a key long after the block has left the cache.

Tables now end where the kind of key changes. Before, the block with a node's first value also held its descriptors. A flush of a
few keys makes three tables in place of one, and took 11 ms in place of 4 on a busy machine.

Tombstones are saved twice, in different tables, since they are the one thing that no peer can send again. A second copy of each
replica's progress would spare a node that starts with a bad one from waiting for snapshots. It was not tried, because it would
add a write to every commit.

## What went wrong on the way

`TestNoBadByteOfATableGoesUnnoticed` spoils one byte at a time, about 200 in all, and requires each key to be either listed or unchanged.

- It caught the rewrite bringing a deleted key back. The writer's options for the last level mark deletions as obsolete.
- Pebble's search for a flipped bit held a read of a 512 KiB value for 11 s on real nodes, before any report. Blocks of 8 KiB or more
  are now verified as they come from the file, at the cost of a second checksum.
- Pebble will not list its tables while one is missing, even with its consistency check off. An empty file has to stand in first.
- A manifest that was cut short opened without complaint, as after a crash, and Pebble deleted the newer tables. They are now kept.
- A manifest that goes bad while the store is open is harmless until the next start, and then costs the node. Pebble has no call
  to replace it, so the scrub flushes until it does so by itself. The limit on its size is 64 KiB for that reason.
