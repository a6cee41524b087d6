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

## What is left

A later independent test, by a model, found that `reconcile --all` calls such an account's transfers torn, even the one that empties it. Finding the account means reading into every archive, which was not built. `TestALegInAnAccountInsideAnArchiveIsNotLost` is marked `leg-inside-an-archive`.
