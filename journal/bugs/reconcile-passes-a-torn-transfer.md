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

## Lost legs that add up to zero

The first fix missed those, such as both legs in one currency of an exchange. They take four legs or a leg of 0, and each entry of such a transfer now says how many legs it has. One leg is the lead, and adds that number less one to its bucket, while each other takes one away. So only a whole transfer leaves nothing.
The second pass counts the legs that it finds, with or without a count of their own, so a transfer that two releases have each posted a part of is whole.

| Other option | Fault |
|---|---|
| Work the name out again from the legs that are found | It needs every transfer in memory, and a capture's name covers a hold that no entry names |
| A new field in the entry, or the count in the name | Earlier releases would refuse the entry, or take a repeat for a conflict |
| A note for each leg | Another key for each leg, and a scan of every ID |

The count is stored as leading zeros of the amount, which 0.2 and 0.3 read with `strconv.ParseInt`. Transfers that 0.3 posted have no count, and are still judged by their sums alone.

## Cost

`reconcile --all` reads each entry two or three times, where it was once. A counted entry has one more byte for each leg.

## Tests

`TestOnlyTransfersThatLackALegAreTornWhileOthersGoOn` and `TestReconcileNamesTheTransfersThatARecoveryHasTorn`.
`TestATransferThatLacksAnyOfItsLegsIsTorn` loses every part of three transfers, and found 16 of the 22 before legs were counted.
