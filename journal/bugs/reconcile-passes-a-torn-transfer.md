# Nothing listed the transfers that a recovery had torn

**Found by** our own fault test of recovery, which had to look for them itself.

## How it showed

After `recover`, about ten transfers lacked a leg, and `reconcile --all` passed. The books stayed wrong until every recent transfer had been repeated.

## Cause

Each account was checked alone, and each added up.

## Fix

`reconcile --all` now adds up the legs of every transfer, and names those that are not zero. A map of all transfers would not fit in memory. So one pass adds each leg, times a hash of its transfer's name, into one of a million buckets.
A second pass remembers only the transfers in buckets that are not zero. It waits for each account's open transactions, and judges only transfers of which the first pass saw a leg, so payments may go on.

Running it only once some account has been rebuilt was rejected, since an account that is lost whole shows no sign. A leg that can never be posted again would fail the check for good, so a post with the ID `settle-NAME` counts in its place.

## What is left

A leg does not store the other legs, so lost legs that add up to zero are not noticed. A transfer's name could be worked out again from the legs that are found, but that needs all of them in memory, and a capture's name covers a hold that no entry names.
It is marked `lost-legs-that-cancel`.

## Cost

`reconcile --all` reads each entry two or three times, where it was once.

## Tests

`TestOnlyTransfersThatLackALegAreTornWhileOthersGoOn` and `TestReconcileNamesTheTransfersThatARecoveryHasTorn`.
