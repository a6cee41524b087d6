# A request's ID could date a transfer, and damage its accounts

**Found by** an independent review, by a model, and shown on a lab. It was in no release.

**How it showed.** A client with only the ledger's rights sent a whole transfer under a request ID of the year 6429. It committed. Its legs were dated in 6463 and no longer read as legs, and `Reconcile` called both accounts damaged.

**Cause.** The node built the entries with the ID's time, so that each copy of the call would build the same transaction. The store's clock overwrites 13 digits of that, and an ID's time may have 15.

**Fix.** The node builds them with the time 0. The store's clock replaces it everywhere.

**Test.** `TestTheTimeOfARequestsIDChangesNoEntry` in `ledger`.
