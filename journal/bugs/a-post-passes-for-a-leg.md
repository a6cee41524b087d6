# A plain post could pass for a transfer's leg

**Found by** an independent test of the ledger, by a model.

## How it showed

A post's data started with a transfer's name and a space. That transfer took the post for its own leg, and its other legs for ones that a recovery had lost. A hold that never existed was captured from euros to yen.

## Cause

A leg is stored as a post with such data, so both have the same digest. Only the entry says which it is.

## Fix

When the digest matches and the data has that form, a repeat also compares kinds. A receipt's kind is read from its entry. A decline has no entry, so it is written with a note of its kind.

A new digest for legs would have needed no read. But releases 0.2 and 0.3 work out each entry's digest when they reconcile, and would report every new leg as damage. The records that they wrote would have stayed ambiguous too.
A note for legs alone was also wrong: a decline from 0.3 has none, and its repeat would have become a conflict. So both kinds write one, and a decline with no note answers either kind, as it did.

## Tests

`TestEveryAnswerIsThatOfASequentialModel` sends such posts before and after their transfers.
