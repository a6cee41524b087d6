# An upgrade after a crash turned five bad blocks into a lost range

**Found by** an independent test of the core, by a model.

## How it showed

Five nodes of 6117f8f held 50 keys in tables, took one more put, and were killed. One bit was flipped on each, in a different key's block,
so that every key was sound on four. Under the new build the range was stranded for good, and `recover --confirm` left 0 of 51 keys.
With 12 s between the put and the crash, the range was salvaged whole.

## Cause

The put was an entry of format 1, which every replica evaluates for itself. After each such entry, a replica listed its whole range as
lost if any key of the range was, whether or not the request had read that key. All five did so, and none had a piece left to give to the salvage.

## Fix

The entry now reads through a view that checks each key and span against the losses. If it read nothing that is lost, it loses nothing.
Otherwise it loses its key group and the record of its request ID, since a salvage takes IDs from one copy without comparing them.

The first design listed each ID by itself. Every addition rewrites and syncs the list, and a crashed log can hold a hundred thousand
requests, so IDs go by the range's bucket. For the same reason the whole range still goes if the request is a range delete that met damage,
or if its group has lost request IDs.

The script that showed the bug first gave 50 of 51 after the fix. The missing key was a read that timed out after 2 s, during the salvage.

## What is left

A second test by a model gave each replica an entry that reads its own bad block. Then every replica loses the bucket of IDs, and the range is stranded until `recover`, which kept
all 51 keys. If the keys share a group, every replica loses that too, and 1 of 51 was left. [A later fix](old-entry-loses-its-group.md) lists only the keys that a batch names.

## Cost

One pass over the list of losses for each key that an old entry reads. The list is nearly always empty. It was not measured.

## Tests

`TestOldEntryBesideALostKeyLosesNothingMore`, and `TestOldEntryOverABadBlockCostsOnlyItsKeys`, which replaces a test that required the whole range to be lost.
