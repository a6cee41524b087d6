# A lost history that added up passed for the one that had survived

**Found by** the model that fixed [the same fault for declines](lost-decline-hides-another.md), from reading. A unit test showed it.

## How it showed

A recovery took two posts of 1 from a key group, and their copies reached the archive after the check. Two other posts of 1 took their numbers, and were archived.
A second recovery took the archive back to before that. The merchant passed its check, and a repeat of one of the later posts made a second entry.

## Cause

The check asked only that the entries add up to the balance, and that each has its ID's record. The lost ones did, since their amounts were the same, as sales at one price are.

## Fix

`M}/moved` has a running hash of the IDs and balances of the entries that have left the group. The batch that deletes entries extends it, and the check and `Reconcile` compare the archive with it.

Recording the lowest stamp that each entry may have was considered. It misses a history that returns from an old disk, whose entries have lower stamps than the lost ones.

## Cost

An archiver hashes each entry's ID, and reads the group once more for each page of up to 10,000. `Reconcile` hashes them too. Entries that were archived in format 1 are not covered.

## Tests

`TestALostHistoryThatAddsUpDoesNotPassForTheOneThatSurvived` and `TestEntriesThatAddUpDoNotPassForThoseOfAHistoryThatHasReturned` in `ledger`. Both failed before the fix.

## Why format 1 stays open

Take two histories that 0.1 archived, with the same amounts and the same newest entry. They leave the same keys in the group, so an archive that has gone back to the lost one is exactly the sound archive of that history. No check can refuse it without refusing every sound account of 0.1 after a restore.
Hashing the old archive at the upgrade would protect only against recoveries that come after that, and was not built. It would not help the marked case, in which the first recovery that our package sees has already uncovered the lost history.
Nor do revisions help, since the group keeps none of an entry that has left it. Both histories must have been written by 0.1's package, with a recovery between them, and nodes now refuse its posts.

The mark is `archives-of-the-first-release`. Its test fails outright if a lost history with other amounts passes.
