# A second restore gave out the same revisions

**Found by** a review of the journal and documents, by a model.

## How it showed

One backup was restored, used, and restored again. A swap on a revision read from the first cluster succeeded in the second, against a
value that the caller had never seen.

## Cause

Revisions started 10,000,000,000 above the backup's highest, which is the same number every time.

## Fix

The two clusters share nothing but time, so revisions now start no lower than the time in microseconds. No range writes that fast.

That alone fails for a backup of a cluster restored in the last 2.8 hours: its highest revision plus the gap is ahead of the clock, and
is again constant. So that term rises with the backup's age. Adding only the age was considered too, but then a later backup starts
below an earlier one that was restored before it.

It rests on the clock of the machine that runs `restore` not going back between two restores. A restored cluster's revisions have 16
digits and not 11, which is 3 more bytes each when encoded. They stay below 2^53 until the year 2255.

## Test

`TestEachRestoreStartsAboveTheRevisionsOfThoseBeforeIt` in `internal/ops/backup`.
