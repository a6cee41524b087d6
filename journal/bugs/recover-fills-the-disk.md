# `recover` fills a survivor's disk with the copies that it has replaced

**Found by** an independent test of [the fix for full disks](recover-on-full-disks.md), by a model. It is open, as `recover-fills-the-disk`.

## How it shows

Two survivors held 24 ranges of 10 MiB, and had 230 MiB free against a reserve of 200. `recover` took both down to 66 MiB and gave up, with 6 to 13 ranges unavailable, in three runs of three.
With more room a second run finished, and every value was right. The code before that fix did worse.

## Cause

From reading: copying and compaction both stop at a third of the reserve, so the compactions that would drop the old copies never get room.

## What a fix would take

No code was tried. Stopping the copies sooner would refuse the small recoveries that now finish below the reserve. The rebuild should instead wait for each old copy's compaction when room is short.

## Test

`TestASnapshotLeavesRoomToCompact` in `internal/storage/state` is expected to fail. It shows the shared limit, and not a whole recovery.
