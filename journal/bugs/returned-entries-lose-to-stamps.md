# Archiving hid entries that a recovery had brought back

**Found by** an independent test of the ledger, by a model.

## How it showed

A recovery lost entries 4 to 7, and others took their numbers and were archived. A second recovery, from a disk that had missed the first, brought the earlier ones back. Once those were archived,
statements showed the others in their place, and a repeat applied again.

## Cause

Of two copies the one with the higher [stamp](late-copies-of-a-lost-history.md) counts, and a stamp was the original's revision. A recovery takes only new revisions forward. The entries that came back kept their old ones.

## Fix

A stamp is now the merchant's checkpoint if that is higher. A rebuilt range's lease sequence is at least its first revision, so the checkpoint is above every stamp of a lost history. The keys' form is unchanged.

## What is left

Entries that the returning history had archived before the first recovery stay hidden by the other's. The check should then find that balances or times do not join up. An independent test, by a model, later tried that, and the account was reported as damaged.

## Cost

None.

## Test

`TestEntriesThatReturnAreArchivedOverThoseThatHadTheirNumbers` in `ledger`, which failed before the fix. The finder's case passes on real processes.
