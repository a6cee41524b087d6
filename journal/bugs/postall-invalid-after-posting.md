# PostAll said "invalid" after it had posted part of its list

**Found by** an independent test of the clients, by a model.

## How it showed

Of ten posts, the sixth had 1 MiB of data. The call got `invalid`, which says that nothing was sent and that it must not be repeated, and the first five had been posted.

## Cause

Only the store checked an entry's size, when that entry's batch arrived.

## Fix

`PostAll` checks each entry's size with its other checks, before it sends anything, and names the post. The cost, one more copy of each entry, was not measured.

## Test

`TestPostAllRefusesAnEntryThatIsTooLargeBeforeItPostsAny` in `ledger`, which also holds the check to the store's limit to the byte.
