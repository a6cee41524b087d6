# An archiver that woke after a recovery put lost receipts back

**Found by** an independent test of [the fix for a merchant and its archive](recovery-parts-a-ledger-from-its-archive.md), by a model.

## How it showed

An `Archive` had read 1,000 posts that a recovery then lost. It was paused until another client had checked the merchant, and then went on copying. When the posts were
repeated, 950 got a receipt and were not in the balance. The tester suspected that such copies could also overwrite what had been archived since, and a unit test showed that they did.

## Cause

Copies have no condition, because values never change. In a recovery they do: the same number or ID gets another value. The check removed only the copies that had already arrived.

## Fix

No copy is stopped. Once a merchant has been checked, two rules make a late one harmless.

- What is archived gets its original's revision at the end of its key. A recovery takes revisions forward, so no copy from a lost history has that key, and the last key is the right one.
  An ID also keeps its plain key, so a new post still takes one read of the archive.
- A receipt in the archive counts only if its entry bears it out. A decline has no entry, so it is put back in the group under a post's conditions, and the group decides between it and a racing post.

## On the way

| Idea | Why not |
|---|---|
| The archiver checks again after copying | It can crash first, and it cannot bring back what it has overwritten |
| Conditional copies | A condition covers one key group, and each archived key is a group of its own. That is a write for each key, with or without a recovery |
| Only checking receipts against entries | The entry can be overwritten too, and a decline has none |
| A new archive after each recovery | It copies the whole history, and a second recovery can lose the key that says which archive counts |
| Waiting until late copies have expired | Safety would rest on clocks, and archiving would stop meanwhile |

The first draft trusted an entry without asking whether its range had been rebuilt. A second recovery could then uncover a lost entry, which would disown a true receipt. Every read behind such an answer now counts.

## Cost

None of this was timed. Without a recovery, posts and archiving send the same requests as before. An archived entry is looked up by a scan of one key in place of a get, and a statement may take one more read for each page of the archive.

After a recovery, for good, each ID that is archived is stored twice, and a repeat that is answered from the archive takes two or three more reads, or a few more if a late copy is in the way. For a decline it takes a write.
Lost entries stay in the archive, unread. If a late receipt is still there when its number is archived, `Reconcile` reads each entry's record singly, until that ID is archived again.

## Tests

`late_copies_test.go` in `ledger`. On real processes the 1,000 repeats now all apply. A throwaway test of 150 random histories, each with many recoveries of the group and old copies sent again at random, found no wrong answer.
