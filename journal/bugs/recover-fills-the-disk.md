# `recover` fills a survivor's disk with the copies that it has replaced

**Found by** an independent test of [the fix for full disks](recover-on-full-disks.md), by a model.

## How it shows

Two survivors held 24 ranges of 10 MiB, and had 230 MiB free against a reserve of 200. `recover` took both down to 66 MiB and gave up, with 6 to 13 ranges unavailable, in three runs of three.
With more room a second run finished, and every value was right. The code before that fix did worse.

## Cause

From reading: copying and compaction both stop at a third of the reserve, so the compactions that would drop the old copies never get room.

## What was tried

Below the reserve, snapshots were rationed: one large one at a time, and a twelfth of the reserve between two calls of `Reclaim`. On the finder's script, with 800 MiB disks:

| Free | Data | With the ration |
|---|---|---|
| 230 MiB | 247 MiB | One run finished in 21 s. Another had sunk to 51 MiB after a minute, and was stopped |
| 180 MiB | 247 MiB | Gave up, with 13 ranges unavailable |
| 180 MiB | 247 MiB, with the ration renewed only by a `Reclaim` that succeeds | Gave up, with 23 unavailable and 170 MiB still free |
| 180 MiB | 62 MiB, which fits | Took 90 s, since refused snapshots are tried again only every few seconds |

So room to compact is not enough. In the third run the compaction kept failing with over 100 MiB to write in, for one replaced range of 10 MiB. The change was dropped.

## The fix

It takes two rules. [Stripes](../stripes.md) bound a compaction's size. And below the reserve, a snapshot must also leave as much room as the others have taken since the last `Reclaim`, up to a third of the reserve.
So snapshots take half of the last room, and then wait until the copies that they replaced are gone. A lone snapshot is taken as before.

| Two survivors with 247 MiB of data | Free | Result, one run each |
|---|---|---|
| Neither rule | 230 MiB | Gave up |
| Stripes alone | 230 MiB | Gave up. One survivor had freed its copies, and the other had no room left to compact |
| Both | 230 MiB | Finished in 15 s |
| Both | 180 MiB | Finished in 21 s, and in 18 s with the final way of choosing stripes |

**Cost.** Below two thirds of its reserve, a node may refuse a second snapshot until its next `Reclaim`, which comes every five seconds.

## Test

`TestASnapshotLeavesRoomToCompact` in `internal/storage/state`. Its marked version wanted even a lone snapshot refused at a third of the reserve, which `TestASnapshotSparesTheLog` forbids.
