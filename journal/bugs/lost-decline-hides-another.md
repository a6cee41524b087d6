# A decline of a lost history hid the loss of another

**Found by** a review of [the count of declines](archive-loses-a-decline.md), by a model. It was known as `uncounted-decline`. An independent test of the clients, by a model, later showed four forms of it on real processes.

## How it showed

A recovery took a decline from the key group, and its copy stood in the archive. A second recovery cost the archive a later decline. The merchant passed its check, and a repeat of that payout applied.

It was thought to take two recoveries and a late copy. One recovery is enough, if it takes back both the group and one of several ranges of the archive.
So is one recovery of the archive alone: declines that were made during a check were found and not counted. Each post runs a failed check again, so on a busy merchant one soon passed.

## Cause

The check counted records, and nothing in a record says which history it is from.

## Fix

Before an archiver deletes declines from the group, it writes their IDs to a list in the archive. Each list names the one before it, and `M}/listed` names the last. The check and `Reconcile` follow
that chain, and look up each ID. A lost history's lists are named by revisions that the surviving one never has, so the chain does not reach them, whenever they arrive.

The count stays, since it also covers records that are still in the group.

## On the way

| Idea | Why not |
|---|---|
| The check raises the count to the records that it finds | This was the first fix, and is now removed. It misses a copy that arrives later, and the case of one recovery |
| Number the declines | A lost history uses the same numbers |
| Count only copies that are stamped since the last check | The check would rewrite every decline, and the first check has nothing to go by |
| Remember a failed check | The first one could pass wrongly too, and an operator who has put the keys back needs another. So a damaged merchant's posts still run it again, one at a time in each client |
| A sum of hashes in the group | It shows that the set differs, and not whether a record is missing or only extra |

## Cost

Posts are unchanged. A round of archiving that has declines takes two more writes to the group, a few reads, and a write for each 200 declines, during its pause of 300 ms. An archived decline takes twice its ID's length more.
`Reconcile` takes three reads for each, 200 at a time. A merchant whose archive has lost a list refuses posts, even if the records are there. Archivers in other languages must [write the lists](../../ledger/FORMAT.md#lists-of-declines).

## Tests

`refusal_lists_test.go` and `TestADeclineOfALostHistoryHidesNoOthersLoss` in `ledger`. The last, and both cases of one recovery, failed before the fix. The finder's four cases now get a `DamageError` on real processes.
