# Post IDs with a closing brace stay one key group in the archive

**Found by** an independent test of the client, by a model. It is still open.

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
with the IDs. Making an exception to the rule for key groups was not tried: it would break a promise to every program, for the sake of one.

Nodes now refuse 0.1's client, but 0.2's package has the same problem and a worse one. It looks only under `~id/`, so it would post such an ID a second time.
Two ways to stop it were considered, and neither was built:

- A seventh number in the head gives 0.2's package a clear error. But that stops all of its calls for the merchant, those of 0.2's nodes too, so it must be an operator's step.
  Every batch of the new package would also have to know each merchant's count of fields.
- A mark in the high bits of `PURGED` stops only its posts. Its `Lookup` would still deny a payment.

## Test

`TestArchivedIDsWithABraceCanBeSplitApart` in `ledger` is expected to fail.
