# A repeated `lost restore` left accounts suspended

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The command was interrupted once it had filled 12 of 24 accounts. Its repeat exited with 0, and those 12 took no posts until `ledger reconcile --all`. Their calls' errors said to reconcile. No data was lost.

**Cause.** The command finds its accounts from the spans that are lost, and reconciles them last. Nothing but their heads records which it has suspended.

**Fix.** After its own work, the command looks for suspended heads among the keys that its flags choose, and reconciles those accounts too. It skips the keys that were lost or had no holder when it began.
Reconciling after an error would miss a command that is killed, and taking the accounts one by one still leaves one. An index of suspensions would be a new format.

**Cost.** With `--confirm`, `lost release` and `lost restore --mixed-moments` list every account in their span, and the keys of other programs there. They exit with 3 for an account that an earlier command left suspended.

**Test.** `TestARepeatReconcilesTheAccountsThatAnInterruptedCommandHasFilled` in `internal/cli` failed before. The finder's script passes on real processes.

**A regression.** The search first came before the command's own accounts, and said nothing. An independent test of the fix, by a model, saw them wait 8 s beside 20,000 healthy accounts, which would be many minutes beside millions. The search now comes last and is announced, which `TestACommandsOwnAccountsGoOnBeforeItLooksForOthers` checks. The command itself still takes that long to end.
