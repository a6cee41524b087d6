# An upgrade after a crash lost a key group that had a good copy of each key

**Found by** an independent test of [an earlier fix](old-entry-widens-damage.md), by a model.

## How it showed

Five nodes of 6117f8f held 50 keys of one group in tables, took five more puts, and were killed. On each node one bit was flipped, under a different one
of those five keys. The new build stranded the range, and `recover` offered to drop the whole group.

## Cause

A replica that could not evaluate an old entry listed the entry's whole group as lost, and a bucket of request IDs. Any later request of that group
might then be a repeat, and so was lost too. A bad block of request IDs did the same to every group that it might have held, and each such request cost its whole range.

## Fix

The replica lists only the keys that the batch can change, in any branch. A key with a splice stands for all that share its start.

It lists no ID. The sound replicas have the ID on record whether the request ran or was a repeat, so this one records it too, with the answer `ID_TOO_OLD`. It then
skips the same repeats as they do. A lost block of IDs now fails only a request whose own ID would be in that block.

Listing each ID by itself was the first idea. But a hot key's requests would fill any list, and after that each request of the group could be a repeat.

## Cost

An entry that loses a further key waits for a sync. After 1,024 such keys a process lists whole groups, as before. If the salvage takes IDs from a replica that
failed a request, a retry of that request is told that its outcome is unknown, though another replica had the answer. It never applies twice.

## What is left

If every replica fails some entry that can change one and the same key, such as a balance, none knows its value. That was the known issue `damage-in-a-crashed-upgrade` of 0.2.
No shorter list helps, since the value depends on what each could not read. Stopping each replica before its entry does not help either: they would stand at five
different entries, and a salvage joins only copies with the same writes. It would take a replay across nodes, which 0.3 has: see [stopping before an old entry](../stopping-before-an-old-entry.md).

Listing every key, with no limit, was tried. Each addition copies and saves the whole list, so on a file system in memory 1,024 keys took 0.3 s, 4,096 took 6 s and 8,192 took 23 s.
At that rate a log of 100,000 requests would hold the node's applier for an hour, before any syncs, so the limit stays. To lift it, the list would need an index and a file that can be appended to, which 0.2 could not read after a return.
That is `damaged-first-release-loses-more`. The extra keys are marked as lost, so they never read wrongly, and a backup restores them.

## Tests

`TestAGroupIsSalvagedThoughEachReplicaFailedAnOldEntry` and its neighbours in `internal/storage/state`. On real processes the case above was stranded before the fix,
and gave 50 keys of 50 in three runs of three after it, within 3 s of the start.
