# A write whose ID was dated ahead applied twice across a backup of 6117f8f

**Found by** the model that fixed [retries across a restore](retry-across-a-restore.md), which left this case open.

## How it showed

An add of 5, with an ID from five minutes ahead, was backed up by 6117f8f and restored. Its repeat succeeded, and left 10.

## Cause

Format 1 does not record the latest ID, so the restored ranges refused only those from before the restore.

## Fix

6117f8f took no ID from more than ten minutes ahead. So a backup in format 1 is taken to hold every ID up to ten minutes after it was finished. That time is the manifest file's, since it is written last.
If the file's time is before the backup began, or in the future, the present is used.

That alone would have failed every write of 6117f8f's client for up to ten minutes, which is why it had been rejected. But that client, like any that follows the docs, dates its IDs by the time that
nodes report. Nodes now report no time before the first that the restored ranges take. This also spares that client after a restore of format 2.

## On the way

Having `restore` wait the ten minutes out was rejected, since it keeps every client out. Refusing only IDs that are still ahead when they arrive closes nothing: a caller that keeps repeating gets through when the date comes.

## Cost

After a restore of format 1, a caller that dates IDs by its own clock gets `ID_TOO_OLD` until ten minutes after the backup was finished, or was last copied without its times.
The `unix_milli` that nodes report stands still meanwhile. It rests on the clock of the machine that wrote the manifest.

## Tests

`TestABackupInFormat1MayHoldIDsThatWereDatedAhead`, which failed before the fix, and `TestWhichIDsABackupInFormat1MayHold`, in `internal/ops/backup`.
On real processes the repeat is now refused, the sum stays 5, and 6117f8f's `put` succeeds.
