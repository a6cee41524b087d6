# A trial balance crawled over other programs' keys

**Found by** [an outside check](../outside-check.md), by a model.

## How it showed

Clusters with thousands of keys beside the ledger's could not be added up in a minute, on a busy machine.

## Cause and fix

Each read took five keys, which is enough for an account, whose other keys are skipped. Other keys cannot be skipped. Pages now double up to 1,000 keys while nothing is skipped.

## Test

`TestATrialBalancePassesOtherKeysInFewReads` allows 20 reads for 5,000 keys, and took 1,004 before the fix.
