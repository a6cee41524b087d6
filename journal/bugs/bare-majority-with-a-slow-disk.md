# With two replicas down, one slow disk takes a failover past its limit

**Found by** an independent check of clients' records, by a model. It is open, as part of [`majority-of-very-slow-disks`](majority-of-very-slow-disks.md).

## How it shows

Of five nodes two were killed, and a survivor's syncs took 850 ms. User ranges had no lease for up to 11.7 s, and system ranges for 8 to 13.5 s. No answer was wrong. 6117f8f had none until the disk recovered.

## Cause

Every step of the election waits for the slow disk, so one round and an acquisition take about 5 s. Some ranges need two or three rounds. Why those rounds are lost was not traced.

## What was tried

The finder guessed that candidates stand too close together, since their 120 ms apart does not grow with the pace. Adding the pace to it gained nothing, so it was not kept:

| Longest with no lease | As it is | With the pace added |
|---|---|---|
| User ranges, three runs on node processes | 4.8, 4.8 and 11.7 s | 5.7, 12.5 and 12.7 s |
| System ranges, in those runs | 9.1, 13.3 and 13.5 s | 9.1, 14.2 and 15.3 s |
| User ranges, eight seeds of the simulation | 6.4 to 8.2 s | 7.2 to 8.2 s |

## Test

`TestSystemRangesHaveLeasesWhileABareMajorityNeedsASlowDisk` in `internal/testkit/sim` is expected to fail.
