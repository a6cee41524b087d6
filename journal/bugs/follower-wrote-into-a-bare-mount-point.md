# A continuous backup wrote into a bare mount point

**Found by** an independent test of backups, by a model.

**How it showed.** The backup's volume was unmounted for a few seconds. The command made its folders again in the mount point, saved some segments there,
and went on after the remount. It warned of nothing and stopped with "saved through" the present, but nothing after the unmount could be restored.

**Cause.** The follower took "I have recorded no gap" for "the log is unbroken". It never looked at the location again.

**Fix.** See [what "saved" means](../what-a-backup-calls-saved.md). Each change first reads the backup's identity. Every 30 s, and at a stop, the follower looks for every file that a restore of the present needs.

**What failed.** At first any failure to read the identity refused the write. The test of a bucket's outage then hung, since it waits for an upload.
That was right of it: one unreadable object should not stop the log. Only an identity that is missing or different does so now.

**Test.** `TestNothingIsSavedWhereTheBackupIsNot`, and `TestAFollowerNoticesTheLossOfEachFileThatThePresentNeeds`, which takes each file away in turn.
