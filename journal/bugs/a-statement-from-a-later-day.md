# A statement from tomorrow had today's entries

**Found by** an independent test of the ledger, by a model.

## How it showed

While an account took posts, `statement --from` a later day printed entries of today.

## Cause

The search for the day's first entry found none, and gave the next number. The entries were read afterwards, by when that number had been used.

## Fix

A statement whose period is empty ends where the search did.

## Tests

`TestAStatementFromALaterDayHasNoEntryThatIsPostedMeanwhile`.
