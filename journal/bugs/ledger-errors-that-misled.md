# Two of the ledger's errors misled their callers

**Found by** an independent test of the clients, and a comparison of the manual's promises, both by a model.

## How it showed

A chunked JSON request over 4 MiB got an error with no name, which the manual says to repeat, and so was repeated for good.
From reading, `PostAll` could fail as unavailable or on a full disk, which say that nothing happened, after it had posted some of its rows.

## Cause

The limit on a request of unknown size was left to Connect. `PostAll` returned the error of its latest batch.

## Fix

The service reads such a request itself, and calls it `invalid`. Once a batch of `PostAll` has applied, an error that a repeat may cure also matches `ErrOutcomeUnknown`, and has that name in the service.

## Tests

`TestARequestThatIsTooLargeIsInvalidWhetherOrNotItGivesItsLength` and `TestPostAllHasAnUnknownOutcomeOnlyIfItFailsAfterPosting`.
