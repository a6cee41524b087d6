# Finding the space of deleted and replaced values

## The problem

Each of 300 shops had one value of 1 MB and 1,000 of 40 bytes. After every large value was deleted, nodes kept 170 to 302 MB of tables for about 20 MB of data,
for as long as anyone watched. On full disks, deleting 272 MB freed at most 1 MiB, and a put of one byte was still refused. Writing the keys again with short values did the same.

We chose what to compact by Pebble's estimate of what deletions would free. That is their count times the average size of a value, so each 1 MB counted as 1 kB.
Pebble has no estimate at all for a value that was replaced.

## Options

Only the last was built. The others were ruled out by reading Pebble 2.1.7 and our own write path.

| Option | Why not |
|---|---|
| `DeleteSized`, with the size in the write's effects. This was the first guess, and the obvious one | The hint is lost if the key is written again before a compaction, and a plain overwrite has none. It also does nothing for the garbage that is already on a full disk |
| A range deletion of the one key, when a large value goes | Pebble weighs those well, but rebuilds their index in memory after each. A bulk delete would be quadratic, and values under a block would still be missed |
| Count each write's negative growth, and compact when that adds up | The count does not fall when Pebble's own compactions free the space. Archiving deletes as much as a large merchant posts, so busy stores would be rewritten for nothing. It also needs saving |
| On a full disk, compact everything | It is right for a small store. On 427 GB, the deletions that matter would wait for hours behind the rest |
| **Compare what the tables hold with what the ranges say they have** | Chosen |

Every range already knows its live bytes, and every table its raw bytes. Their difference, scaled by the tables' compression, is the *surplus*. It needs no new format and no work
on the write path. It survives restarts, sees garbage that an earlier release left, and falls by itself when anything frees the space.

It errs low by design: each entry is charged the largest overhead that a record can have, about 20 bytes too many. So Pebble's estimate stays, for small values and for request IDs.
Over a whole large store that error could hide a few hundred megabytes, so a full node also looks at each range by itself.

**That it could only err low was a wrong guess.** Pebble counts whole blocks at the ends of an extent, so a neighbour's values of 1 MiB looked like surplus, and beside one small table that
seemed worth a compaction. `TestNewHolderReadsNothingToLearnSizes` caught it: nodes with no garbage read 30 to 74 MB at their first `Tidy`. The estimate now allows for those blocks, and `Tidy` weighs
a surplus against the whole of its ranges.

## Result

Five real nodes, one run of each:

| | Before | After |
|---|---|---|
| Tables after deleting 300 MB | 170 to 302 MB after three minutes | 17 MB after 26 s |
| Space freed on full disks by deleting about 275 MB | At most 1 MiB in two minutes | 226 to 238 MiB in 4 s, and writes were taken again |

Each call of `Tidy` now reads every replica's descriptor and progress. With 6,667 replicas that took 5 to 10 ms, once every 20 s.

`TestLargeValuesAmongSmallOnesGiveTheirSpaceBack` covers deleting, shortening and both, on roomy and full disks. `TestAStoreWithNoGarbageHasNoSurplus` guards the other direction.
