# A restore aborted acknowledged transactions of a cluster that had once been recovered

**Found by** a model, which read how a restored cluster decides a transaction in order to [make `lost restore` do the same](lost-restore-halved-transfers.md).

**How it showed.** In a test with a made-up backup, a transfer whose parts had all voted yes was missing from the restored cluster if its ranges had a recovery epoch. It was not tried on real processes.

**Cause.** A part's record names the epoch in which it voted, and a new cluster is in epoch 0. A holder takes a vote from another epoch for one that a recovery has cast doubt on.
With every part in doubt and none applied, the transaction is aborted. But it had committed, and its caller may have been told so.

**Fix.** `unfinished.Decode` drops a record's epochs, for both kinds of restore.

**Test.** The last transfer of `TestBothKindsOfRestoreFinishTheSameTransactions`.
