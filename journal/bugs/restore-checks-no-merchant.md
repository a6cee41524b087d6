# A restore let a ledger post apply twice

**Found by** the model that fixed [the same fault in recoveries](recovery-parts-a-ledger-from-its-archive.md), from reading. It was later reproduced on real processes.

## How it showed

A merchant had two posts of 1, and the first was archived. The archive's range went down, and a partial backup was taken and restored. A repeat of the first post made a third entry.
A backup in format 1, or one that is taken between a recovery and the merchant's check, can lack IDs in the same way.

An independent test of the ledger, by a model, found the reverse. A key group was recovered, and backed up before its next post. After a restore, three lost posts got their old receipts and never applied,
and `Reconcile` passed.

## Cause

The ledger checks a merchant when a lease sequence leaps. A restored range's sequence began at 1.

## Fix

A restored user range's lease sequence and term begin at its first revision, which is far above any sequence of the old cluster. The ledger is unchanged, and so are the rules for other clients.

The term must leap too, because a later recovery takes its sequences from the highest term. With the sequence alone, a recovery whose clock was behind the restored revisions would have leapt too little to be noticed.
For the same reason a recovery's term is now at least its revision.

## On the way

Leaping only for backups that may be inconsistent was considered, since a whole one of a cluster that was never recovered needs no check. But an archiver that outlives a restore can send
[late copies](late-copies-of-a-lost-history.md) to any restored cluster, and the rules against those begin with the check.

A node took a sequence above 0 with an empty log for a lost log, which every restored node would have had at its first start. It now asks for an applied entry as well.

## Cost

After any restore, a merchant with an archive takes no posts until it has been read through once, and from then on has the costs of one that has been through a recovery. This was not timed.
A restored range's terms and sequences have 16 digits. Copies of 6117f8f's package still make no check.

## Tests

`TestAMerchantThatIsRestoredWithoutItsArchiveTakesNoPostTwice` in `test/faults`, and `TestNoPostAppliesTwiceAfterARestoreThatLacksItsID` in `internal/ops/backup`. Both failed before the fix.
