# A backup waited too long for its storage, or not long enough

**Found by** independent tests of backups and buckets, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hung bucket, a stop took 28 s under a `--stop-wait` of 8 s. | The upload and the last look each had a timeout of their own. | One deadline, 5 s after `--stop-wait`, covers the whole stop, which took 13 s. Calls that are still hung are left behind. | `TestAStopDoesNotWaitForHungStorage` |
| By reading, a hung directory held a command for good. | Writes and syncs had a limit, but opens and reads had none. | They have `--max-wait` too. | `TestAReadDoesNotWaitForAHungDisk` |
| With a week's log, a follower saved nothing for its first 30 s. | It listed all 303 pages to find the last name. | It searches, with listings that start after a name, and saved a write within 1 s. To start from the anchor would still have listed all the log since the base. | `TestTheEndOfALongLogIsFoundWithoutListingIt` |
| A backup failed while the bucket was completing an upload. | Only a request's bytes counted as progress, and S3 sends white space meanwhile. | The answer's bytes count too. | `TestWhiteSpaceIsNotSilence` |

The 5 s beyond `--stop-wait` are still a miss, which the same test marks as `hung-storage-delays-a-stop`. They let an upload finish, and let the command find out what it has saved. Taking them out of the 8 s would leave a sound stop only 3 s, and was not tried.

Bytes that wait in a socket's buffer still look like silence, so a very slow bucket can be sent a part more than once before the limit has doubled enough.
