# A post could apply twice after a restore

## Who found it
An independent test of the ledger and its clients, by a model, suspected it from reading. A unit test then showed it.

## How it showed
A poster outlived a restore or a recovery, and repeated a post while its ID was being archived. The repeat made a
second entry.

## The cause
A poster remembers a round of archiving, and its batch applies only if no later round has been purged. Rounds were
counted from 1. A restore took the count back, so a new round had a number that the poster believed it had seen.

## The fix
A round's number is raised to a new revision of the key group. Restore and recovery already take revisions past the
lost ones, so every later round is above what any poster remembers. Posts are unchanged.

## What was considered
A condition that the head's round is at least the poster's is not enough: the racing round can be the very one that
catches up. Numbering rounds by the archiver's clock would have made safety depend on that clock.

## The cost
One more small write for each round, of up to 100,000 IDs. `TestArchivingIsQuickAndCheap` allows archiving half of the
CPU of posting. It failed once with this fix, at 0.504, beside other tests on its cores. In three alternating runs on a
busy machine it gave 0.32 to 0.43 before, and 0.43 to 0.46 after. One write is unlikely to explain that, but noise was
not proved.

A single `Archive` that copies before a recovery and purges after it [was fixed later](recovery-parts-a-ledger-from-its-archive.md).

## The test
`TestARoundFromBeforeARestoreLetsNoPostApplyTwice` failed before the fix, with one lost round and with three. It stands
in for the restore with a second store whose revisions are higher.
