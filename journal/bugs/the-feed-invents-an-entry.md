# The ledger's feed printed a foreign put as an entry

**Found by** an independent test of feeds, by a model.

## How it showed

Putting a deleted entry back by hand, or putting one under a new number, printed it as newly posted.

## Cause

The feed suspected only a key that was written over, or a value that did not parse.

## Fix

An entry counts only if the same write changed the account's head, as every post of every release does. Any other is reported as damage.

## Tests

`TestAFeedHasOnlyNewEntries`.
