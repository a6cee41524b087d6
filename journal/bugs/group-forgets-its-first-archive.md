# A recovery left 6117f8f's ledger in a merchant whose key group had forgotten its archive

**Found by** an independent test of [the fix that shuts that package out](earlier-ledger-unchecked.md), by a model.

## How it showed

A recovery took a key group back to before the merchant's first `Archive`, and the archive lost nothing. No upgrade followed. After the next `Archive`, a repeat of a lost post got its old receipt, and was never applied.

## Cause

The upgrade asked the key group whether there was an archive, and the recovery had taken that mark back too.

## Fix

With no mark, it looks for a key in the archive itself.

The finder also saw that package's `Lookup` return a lost post's entry after an upgrade. It reads only the archive's keys, so that is part of `earlier-ledger-unchecked`.

## Cost

One scan of one key for each such merchant at the edge of a lost span.

## Test

`TestAnArchiveThatItsKeyGroupHasForgottenClosesTheMerchant` in `ledger`.
