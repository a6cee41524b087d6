# New declines made up for a lost one

**Found by** an independent test of the ledger, by a model.

## How it showed

One decline's record was deleted. `reconcile` passed 40 times of 40 while other posts were being declined, and the declined post then applied.

## Cause

The count of declines was read first, and their records were counted last.

## Fix

The check counts the group's refusals only up to the revision at which it read the count, and takes the archived ones from the lists that the group named at that instant. It no longer scans the archive's IDs, whose copies do not say when they were made.
If it comes up short and the lists have grown meanwhile, it starts again. A first version started again whenever they had grown, which a busy account might never have let it finish. It keeps 8 bytes for each refusal.

## Tests

`TestNewDeclinesDoNotMakeUpForALostOne`.
