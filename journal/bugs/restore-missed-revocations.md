# A restore let a revoked key in, in two more ways

**Found by** an independent test of the operator's tools, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `restore` was repeated with `--revoked`, as its own output advises. It counted the revocation and exited with 0, and the revoked client debited an account | A repeat returned as soon as it found the cluster whole | A repeat revokes what the cluster lacks, as `cert revoke` would, or fails |
| A stopped continuous backup had lost its last list of revocations. `restore --check` called it undamaged | Nothing else in the backup knew of that file | Each segment of the log says how many keys have been listed. With fewer, the check fails, and a restore needs `--partial` |

A segment first was to name the list's number. But a follower that saves a lost list again may give it a lower one. A count never falls, since no revocation is undone.

A later independent test, by a model, found two more.

| How it showed | Cause | Fix |
|---|---|---|
| `restore --revoked` named another admin's certificate directory, and not the folder inside it. It read nothing and exited with 0, and the revoked client wrote | Files other than revocations are passed over | A named folder with no revocation is an error |
| With the last list cut short, every restore failed, even with `--partial` | Only a missing list counted as lost | So does a damaged one |

`TestARestoreMergesSavedRevocationsAndStopsAtAnyThatItCannotRead` and `TestADamagedLastListOfRevocationsCountsAsLost` show them.

**Limit.** A list that was saved after the last segment can be lost unnoticed, as the last segments themselves can.

**Tests.** `TestTheLossOfTheLastListOfRevocationsShows` and `TestARepeatedRestoreRevokesWhatTheClusterLacks`.

An independent test, by a model, later saw that `restore --partial` did not mention a lost list, so an operator who gave that flag for missing keys was never told. It now says so. That line has no test of its own.
