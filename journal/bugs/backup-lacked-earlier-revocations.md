# A backup lacked revocations from before it began

**Found by** independent tests of backups and of upgrades, by models.

**How it showed.** A restored cluster served a certificate that was revoked before the backup. Either the first node in `--addr` had been cut off, or the job still ran 0.2's program.
That program also never ended while transfers ran, since it cannot read their records and tried again for ever.

**Cause.** The command took the first description that it got, even from a cache. A restarted follower could likewise save a shorter list after a longer one. And 0.2 drops the list unread.

**Fix.** A node reads the list from the placement range for each description. After a cached answer the command asks every node, and joins their lists. With TLS it fails unless some answer is fresh, or `--partial` is given.
A restore joins all of a continuous backup's lists, and a follower saves the list once more as it stops. A cluster at version 3 or later exports nothing to a command that names no release.

The plan was to refuse only 0.2. But its requests are the same as 0.3's, down to the version of gRPC. So both are refused. At first that began only once the upgrade was final, to let 0.3's jobs run through the rolling restart, which left 0.2's served for as long as nobody finalized.
The cost is that backup jobs must be switched before the nodes. The old `restore` is refused too, since that of 0.3 aborts transactions from after a recovery.

**What failed.** A second independent test, by a model, broke the first fix in four ways.

- It refused the old commands at `Describe`. That is the call by which a running follower of 0.3 learns of revocations, so that follower saved its log without them. They are now refused exports, refills and reports of their age, and the last makes the alert fire.
- The list was read before the instant, which can be minutes later. It is now read after each instant.
- A lost list went unnoticed. A follower now reads its last list every 30 s and at a stop, and saves it again if need be.
- To join all the lists made a damaged old one fatal for good. Only the last must now be sound.

**Test.** `TestRevocationsAreReadAfterTheInstant`, `TestAListOfRevocationsThatIsLostIsSavedAgain`, `TestABackupLooksBeyondANodeThatIsCutOff`, `TestOnlyAPartialBackupMayLackRevocations`, `TestAShorterListOfRevocationsDoesNotReplaceALongerOne`, and the old requests in `TestARestoreThatIsInterruptedAndRepeated`.

**Cost.** With TLS, a continuous backup takes no base while the placement range is down. Its log goes on.
