# A repeated `lost restore` leaves accounts suspended

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The command was interrupted once it had filled 12 of 24 accounts. Its repeat exited with 0, and those 12 took no posts until `ledger reconcile --all`. Their calls' errors said to reconcile. No data was lost.

**Cause.** The command finds its accounts from the spans that are lost, and reconciles them last. Nothing but their heads records which it has suspended.

**Why it is open.** Reconciling after an error misses a command that is killed, and taking the accounts one by one still leaves one. The repeat would have to read every head in the cluster, or the suspensions would need an index. Neither was built.
The error and the manual now give the extra step.

**Test.** `TestARepeatReconcilesTheAccountsThatAnInterruptedCommandHasFilled` in `internal/cli` is marked `interrupted-lost-restore`. It fails if the advice is missing.
