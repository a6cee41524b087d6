# Post IDs with a closing brace stay one key group in the archive

**Found by** an independent test of the client, by a model.

## How it showed

After `Archive`, posts with IDs such as `{till-7}/000123` were all in one key group, which no split can cut.

## Cause

The archive's keys leave the merchant's brace open, so that each is a group of its own. An ID that has a `}` closes it.

## What was tried

Such IDs were archived in hexadecimal under another prefix. Posts and lookups read both places, `Reconcile` merged them, and an ID that had been
posted in format 1 stayed in the old place. The groups split, and every ID was found.

But `TestAClientOfFormat1GetsTheRightAnswerOrAnError` and `TestBothFormatsOnOneMerchantAtOnce` failed. The released package's `Lookup` gets the live
key and then the archived one, and reads nothing else. So it said that no post had an ID which the new package had posted and archived, where it
now gets an error. To deny a payment is worse than a large range, so the change was undone.

No other layout can avoid that. For the released `Lookup` to fail or be right, one of its two keys must exist, and each is in a group that grows
with the IDs.

Nodes now refuse 0.1's client, but 0.2's package has the same problem and a worse one. It looks only under `~id/`, so it would post such an ID a second time.
Two ways to stop it were considered, and neither was built:

- A seventh number in the head gives 0.2's package a clear error. But that stops all of its calls for the merchant, those of 0.2's nodes too, so it must be an operator's step.
  Every batch of the new package would also have to know each merchant's count of fields.
- A mark in the high bits of `PURGED` stops only its posts. Its `Lookup` would still deny a payment.

## The fix

The keys stay, and the rule for key groups has an exception: a key with `/{NNNNNNNN~id/` before its first `}` is a group of its own. That had first been rejected, since it
changes a promise to every program for the sake of one. But it is the only option under which 0.2's package stays right, and the only one that mends an archive that exists.
The pattern needs all eight digits, so another program is very unlikely to have such keys.

- A client of 0.2 routes by the whole key, and never puts two archived IDs in one atomic batch, so it needs no change.
- A node of 0.2 would refuse to apply a split at such a key. So one is proposed only after the upgrade is final, and placement policies and `recover` keep to the old groups.
- Until then, holders of the two releases file the request ID of a write to such a key under different groups. A retry across a change of holder can therefore
  apply twice. Those writes are copies, which the ledger already allows to arrive twice, and one that is conditional on a revision.

## Tests

`TestArchivedIDsWithABraceCanBeSplitApart` in `ledger`, and `TestASplitAmongBracedIDsWaitsForTheUpgradeToBeFinal` in `internal/store`.
