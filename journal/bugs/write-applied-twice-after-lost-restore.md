# A repeated write applied twice after `lost restore`

**Found by** an independent test of backups, by a model.

**How it showed.** An add was backed up, and its range lost every replica. After `recover --create-empty` and `lost restore`, a repeat under the same request ID added again.

**Cause.** A backup has no request IDs. `restore` makes its ranges refuse earlier ones, but a range that started empty refused none.

**Fix.** Such a range refuses every ID that is dated before its creation. And `lost restore` sends the backup's own bound on its IDs with the keys, so the entry that ends a loss also raises the range's mark.
That covers IDs that were dated ahead, and a restored cluster's gap that is filled from a later backup. The entry needs cluster version 4. Before that, a refill that would need it is refused until the backup's IDs are ten minutes old.

**Tests.** `TestRestoredKeysBringTheBoundOfTheirRequestIDs`, `TestBothKindsOfRestoreFinishTheSameTransactions` and the end of `TestRangesWithNoCopyAtAllStartEmptyOnlyOnRequest`.
The last once expected an ID that was dated ahead to be refused after `lost release` too. A release brings no write back, so such a repeat applies once, and the check has moved to the first test.

**What failed.** Two earlier fixes guessed at the bound, to spare the log a new field.

- The empty range refused every ID that the lost one can have taken, which is up to ten minutes ahead. Each new client's first ID was then refused, and a client may replace an ID only if no attempt with it is in doubt. While replicas were being rebuilt, 20 of 200 new writes ended as unknown. A margin of one second followed, and is gone too.
- The restore of a partial backup refused IDs up to ten minutes after its instant, in every range. An independent test, by a model, found that callers with their own IDs could not write for that long. And a later backup could still be above the bound.

**Cost.** If a backup does have an ID that was dated ahead, the refilled ranges refuse earlier IDs from then on, as after `restore`. A holder that still runs 0.3 ignores the bound.
