# A client relied on a check that a recovery had taken away

**Found by** the model that fixed [a check that deleted IDs](check-deletes-ids-that-return.md), from reading. A unit test showed it.

## How it showed

A recovery took a key group and its archive back, and a client checked the merchant. A second recovery brought the group's lost posts back, from a disk that had missed the first.
That client repeated one of them, and it made a second entry. A new client got a `DamageError`.

## Cause

A client remembers the check, and it still covered the archive's range. Nothing asked whether the group still had it.

## Fix

A post that has relied on a check is conditional on `M}/checked` being no lower. `Lookup` reads that key with the head.

## Cost

After a recovery or a restore, a post to a merchant with an archive has one more condition. That was not timed.

## Test

`TestAClientsMemoryOfACheckGoesWithTheHistoryThatHadIt` in `ledger`, which failed before the fix.
