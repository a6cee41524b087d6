# A backup waited too long for its storage, or not long enough

**Found by** independent tests of backups and buckets, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hung bucket, a stop took 28 s under a `--stop-wait` of 8 s. | The upload and the last look each had a timeout of their own. | One deadline, 5 s after `--stop-wait`, covers the whole stop, which took 13 s. Calls that are still hung are left behind. | `TestAStopDoesNotWaitForHungStorage` |
| By reading, a hung directory held a command for good. | Writes and syncs had a limit, but opens and reads had none. | They have `--max-wait` too. | `TestAReadDoesNotWaitForAHungDisk` |
| With a week's log, a follower saved nothing for its first 30 s. | It listed all 303 pages to find the last name. | It searches, with listings that start after a name, and saved a write within 1 s. To start from the anchor would still have listed all the log since the base. | `TestTheEndOfALongLogIsFoundWithoutListingIt` |
| A backup failed while the bucket was completing an upload. | Only a request's bytes counted as progress, and S3 sends white space meanwhile. | The answer's bytes count too. | `TestWhiteSpaceIsNotSilence` |

A stop could still take 5 s beyond `--stop-wait`, to finish an upload and to find out what it had saved. With the default that was 13 s, past the 10 s after which Docker kills. The whole stop now fits in `--stop-wait`, and the wait for the log ends a second earlier. A sound stop needs two or three seconds, and has the rest for its checks.

Bytes that wait in a socket's buffer still look like silence, so a very slow bucket can be sent a part more than once before the limit has doubled enough.
