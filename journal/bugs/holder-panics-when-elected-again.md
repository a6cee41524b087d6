# A holder panicked when it was elected again after a move that was called off

**Found by** an independent check of clients' records, by a model, first in a random run. It was a regression from 6117f8f.

## How it showed

One region's syncs took 600 to 800 ms for about a second, while leases moved between its nodes. A node ended with `applying entry 295 after entry 297`. No answer was wrong, and it started again normally.

## Cause

A new leader forecasts its range's state from the entries that have not applied. The consensus group counted an entry as applied only at the end of its batch, so a forecast
from inside a batch was given entries that the state already had.

That needed a tail of refused writes from an earlier term to apply in one batch with the new acquisition. A move that timed out before its release had applied left such a tail.

## Fix

`Group.Unapplied` begins after the entry that is being applied. That mends its three other callers too, which skipping entries in the forecast would not have.

The finder's script panicked a node within seven rounds in five runs of five. With the fix it ran 40 rounds with no panic.

## Cost

One more field for each replica. A move that is called off so early still logs an acquisition and writes that will be refused, which costs their callers a retry.

## Test

`TestAnEntryThatIsBeingAppliedIsNotAmongTheUnapplied` in `internal/store/consensus`.
