# A repeat of PostAll never named what stopped it

**Found by** an independent test of the ledger's fixes, by a model, as a lead from reading. A unit test showed it.

## How it showed

A `PostAll` that met a full disk, lost keys or a denial after its first batch had an unknown outcome. So had every repeat, although those posted nothing. The service gives an error one name, so its callers were told to repeat at once for ever.

## Cause

Any batch that applied counted as having posted, even if all its posts were repeats.

## Fix

Only a batch that uses a new ID counts. A call that did post still has an unknown outcome, since every other error promises that nothing happened. Its repeat then gets the error's own name.

## Test

`TestARepeatOfPostAllThatPostsNothingNamesItsObstacle`, which failed before the fix.
