# Entries of 0.2 emptied a later day's statement

**Found by** an independent test of the ledger, by a model.

## How it showed

One post under 0.2 had a time 30 days ahead. After the upgrade, the statement of a finished day was empty and final, though three entries had that date.

## Cause

That entry and all later ones of 0.2 were dated today, and so after the entries that followed them. The search for a day's end needs dates nearly in order.

## Fix

Such an entry is dated no later than the next entry that has its time of commit. That one is looked for among 256 entries at a time, first in the entry's own block and then by halving. The search stops at the next day's mark, so a day that is over still never changes.
Having every post make its day's mark would have cost each post more, and would not have mended the accounts that 0.3 has already posted to. Reading on until such an entry is found would read all of a history from 0.2 for each date.

## What is left

Halving can pass over a few new entries between two runs of hundreds from 0.2. That takes a time ahead, and programs of 0.2 that go on posting nearly alone after the upgrade.

## Tests

`TestAnEntryOfRelease02IsDatedNoLaterThanTheNextCommit`.
