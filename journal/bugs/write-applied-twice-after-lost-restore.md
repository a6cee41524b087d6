# A repeated write applied twice after `lost restore`

**Found by** an independent test of backups, by a model.

**How it showed.** An add was backed up, and its range lost every replica. After `recover --create-empty` and `lost restore`, a repeat under the same request ID added again.

**Cause.** A backup has no request IDs. `restore` makes its ranges refuse earlier ones, but a range that started empty refused none.

**Fix.** Such a range refuses every ID that is dated before its creation, or within a second after it. To send the backup's own bound with the keys would have needed a new field in the log, and so would not work until an upgrade is final.
The restore of a partial backup likewise refuses IDs up to ten minutes after its instant, since the missing ranges could not say how theirs were dated. No test covers that second rule.

**Test.** The end of `TestRangesWithNoCopyAtAllStartEmptyOnlyOnRequest`.

**What failed.** The range first refused every ID that the lost one can have taken, which is up to ten minutes ahead. Each new client's first ID was then refused, and a client may replace an ID only if no attempt with it is in doubt.
While replicas were being rebuilt, 20 of 200 new writes therefore ended as unknown, and the test failed in the fault suite. So that part was taken out, and an ID that was dated ahead can still apply twice, which is `ids-dated-ahead`. The backup's own bound, sent with its keys, would close that.

**Cost.** For ten minutes after a partial backup's instant, a caller that makes its own IDs must date them from the time in the refusal, as the Go client does. A first write that is retried then ends as unknown.

**Limit.** A partial restore's gap can be filled from a later backup of the old cluster. IDs that only that backup has may be above the bound.
