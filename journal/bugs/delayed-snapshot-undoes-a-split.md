# A delayed snapshot made the winner's own half give way

**Found by** a reading of the code, by a model, and then shown on a simulated clock. It has not been shown on real processes.

## How it showed

A replica had given way. The winner began to send it a snapshot, and split the range, and the half's snapshot arrived first. When the parent's followed, the half wrote a
conflict file and emptied its log, although it was of the winning history.

## Cause

A snapshot that was past the losing parent undid every half inside its span, wherever that half had come from.

The first guess was that this needed no rollback, since the remnant of a replica that has given way is marked by generation 0. But a real range starts at generation 1.

## Fix

That sign now undoes only the halves outside the span that the losing parent ended with, which are those that it split off. Any other gives way only to a snapshot that is not from before its own split.

## Cost

None was found.

## Test

`TestADelayedSnapshotDoesNotUndoTheWinnersSplit` in `internal/store`.
