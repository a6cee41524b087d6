# What a continuous backup calls saved

## The problem

A follower said "saved" in three places: the age that nodes report, the exit code of a stop, and its choice of what to delete. Each rested on what the process had done, and none on what the location had.
Independent tests broke that with [an unmounted volume](bugs/follower-wrote-into-a-bare-mount-point.md), [a false listing](bugs/bucket-error-passed-for-success.md) and [a crash after a base](bugs/keep-deleted-the-only-restorable-base.md).

## Options

Only the last two were built. The numbers are computed for a segment every 2 s and a daily base.

| Option | Verdict |
|---|---|
| Hold the directory open, so that `umount` fails. | It does nothing for a bucket, or for a directory that is emptied. |
| Check the previous segment before each write. | It misses a loss further back, and any loss in the base. |
| Run `restore --check` in the follower. | It reads every byte, which is too much to do often or within a stop. |
| Read the identity before each change. | One small read for each write or deletion. An unmount then costs no gap, since the feed goes on from the last real segment. A write can still slip between the read and an unmount. |
| List all that the present needs, every 30 s and at a stop. | Up to 43 pages for each shard, and 16 are asked for at once because segments are numbered. It catches what slipped through, and any deletion. |

## What follows a loss

Shard 0 takes a new base, and reports no progress until then. It keeps that verdict only in memory. To record a gap would have been simpler, but a file that is put back, or a listing that fell in an unmount, would then have shortened the backup for good.

A lost segment's number is not used again while anything is known to depend on it. A base stands for every segment below its anchor, so later changes under such a number would be skipped with no error.

A follower whose location is empty waits and warns. If it exited, its service manager would start it again, and it would begin a new backup in the bare mount point and end the alert.
A command that is first started on a bare mount point still does that, since nothing tells it from a new directory.
