# Entries of 0.2 emptied a later day's statement

**Found by** an independent test of the ledger, by a model.

## How it showed

One post under 0.2 had a time 30 days ahead. After the upgrade, the statement of a finished day was empty and final, though three entries had that date.

## Cause

That entry and all later ones of 0.2 were dated today, and so after the entries that followed them. The search for a day's end needs dates nearly in order.

## Fix

Such an entry is dated no later than the next entry that has its time of commit. That one is looked for among 256 entries at a time, first in the entry's own block and then by halving. The search stops at the next day's mark, so a day that is over still never changes.
Having every post make its day's mark would have cost each post more, and would not have mended the accounts that 0.3 has already posted to. Reading on until such an entry is found would read all of a history from 0.2 for each date.

## Halving was wrong

It could pass over a few new entries between two runs of hundreds from 0.2. An entry says nothing of the kinds of those before it, so only reading each one is exact. The search now does that, with up to 32 blocks at once.
A `Ledger` keeps a bit for each block that has no time of commit, so it reads a history once, and a repeat goes on where a call ran out of time. Days after an entry's own date need no search.

The cost falls on each process's first statement that has an entry of 0.2. It reads the rest of the account's entries of 0.2, which is about 500 round trips for each million that are archived. That was counted, and not measured.

## Tests

`TestAnEntryOfRelease02IsDatedNoLaterThanTheNextCommit`.
`TestAHistoryFromRelease02IsSearchedOnlyOnce` bounds the cost.
