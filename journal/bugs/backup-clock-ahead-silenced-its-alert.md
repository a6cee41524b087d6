# A backup machine's clock could silence its alert

**Found by** a model, by reading, in an independent test of backups.

**How it showed.** In a unit test, a follower whose clock was an hour ahead recorded a time in the future. `BackupBehind` would have stayed silent for that hour after it died.

**Cause.** The follower's clock gave the time, and the nodes' clocks gave the age.

**Fix.** A node records no later time than its own.

**Test.** `TestABackupNeverReachesIntoTheFuture`.
