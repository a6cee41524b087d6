# A statement by date failed on full disks

**Found by** an independent test of the ledger, by a model.

## How it showed

`ledger statement --to` a past day failed as `disk-full`, though reads should work there.

## Cause

The first such statement writes the mark that shuts the day.

## Fix

If that write is refused for a full disk or for lack of the right, the statement is given all the same, as not final.

## Tests

`TestAStatementOfAPastDayIsNotFinalOnAFullDisk`.
