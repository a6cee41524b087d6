# An account could hide from the trial balance

**Found by** an independent test of the ledger, by a model.

## How it showed

An account in the region `west/{00000009~e/a` took a transfer. The trial balance was then -500, and no listing had the account.

## Cause

Its keys lie in another account's archive, which listings skip.

## Fix

Opening or posting to such an account is refused, by the same function that the listings use. One that exists can still be read, and emptied by a transfer.
Counting them was rejected: an archived ID can be exactly such a key, and finding them would mean reading every archive. Refusing every `{` was too, since the workload's own accounts have one.

## Tests

`TestNoAccountIsOpenedWhereAListingWouldMissIt`.

## Its transfers were called torn

A later independent test, by a model, found that `reconcile --all` called such an account's transfers torn, even the one that empties it. It also missed a torn transfer whose only surviving leg was there.

The search for torn transfers now reads the keys of every archive that the listing skips, and takes in each account that has a currency there. It leaves out `~id/`, where each key is a group of its own, so that no release with transfers could open an account.
Looking only after a transfer seemed torn would have cost nothing on sound books, but would have kept the second fault.

**Cost.** `reconcile --all` reads the key of each archived entry once or twice more, the workload's too. Listings, the feed and the trial balance still skip archives, so the upgrade steps say to empty such an account.

**Test.** `TestALegCountsWhateverItsAccountIsNamed`, which failed before.
