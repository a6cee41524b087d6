# `lost restore` refused its own repeat, and took any cluster's backup

**Found by** independent tests of backups and of recovery, by models.

**How it showed.** After an interruption the repeat asked for `--mixed-moments`, which turns the guard off for every span. Yet a backup of an unrelated cluster, or one of 0.1, needed no flag.

**Cause.** A batch ended at any key, and the guard looked only at whether a span cuts a key group.

**Fix.** A batch ends between groups, unless one group needs several. For that case the guard compares the group's earlier keys in the cluster with the backup's, and objects only if they differ.
That needs no record of the first run, and still refuses a group that was written in between. Another cluster's backup needs `--other-cluster`, and 0.1's needs `--mixed-moments`.

A restored cluster at first took any backup, since it did not know where it came from. A restore now records the backup's cluster, and any other needs the flag. That includes the cluster before that one: a list of ancestors would have had to travel in every manifest, to spare a rare flag.
A cluster that an earlier release restored knows only the ID of its backup.

**Test.** `TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased` and `TestARestoreThatIsInterruptedAndRepeated`.
