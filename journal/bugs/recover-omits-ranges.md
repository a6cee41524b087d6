# `recover` rebuilt ranges that it did not print

**Found by** an independent test of the ledger, by a model.

## How it showed

Three nodes of five were destroyed, and `recover --confirm` was run at once. It listed only the system ranges, and had rebuilt the users' too. No write was lost, since their holder had survived.

## Cause

A holder that has only just lost its majority still says that it serves, so the first plan passed its range over. A later plan of the same run rebuilt it, and the command printed the first.

## Fix

A run adds such ranges to its plan, and the command prints that plan afterwards. They are then also guarded against a source that goes, and their merchants are upgraded like any others.

Stopping for a new confirmation was rejected on paper: the operator has already named the lost nodes, and those ranges can serve in no other way.

## Cost

None was found.

## Test

`TestARunAddsToItsPlanARangeThatSeemedToServe` in `internal/ops/recovery`. The finder's script passes on node processes.
