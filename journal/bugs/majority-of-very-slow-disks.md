# Ranges lack leases while a majority's syncs take a second or more

**Found by** a sweep of sync times in the simulation, by a model, after the fix for [slow disks everywhere](slow-disks-everywhere.md). **Still open.**

**How it shows.** With syncs of up to 820 ms on one node, a region, a majority or all nodes, no user range went 10 s without a lease, even if its holder then
failed. At 1 and 1.2 s system ranges went up to 7 s without one, and drafts of the fix had longer gaps there with other seeds. From 1.5 s, measured on a draft, system ranges
had no lease, and user ranges gaps of 10 to 24 s. An idle cluster with syncs of 720 ms also had gaps of 9 s for a user range and 6 s for a system range. No answer was wrong.
One slow disk does the same to [a bare majority](bare-majority-with-a-slow-disk.md).

**Cause.** A system lease is relied on for 1.5 s from its proposal, and takes one or two syncs to commit. An election and an acquisition take about six.
A first sync of 1.5 s also makes every leader resign, since nothing yet tells it from a stall.

**What a fix would take.** Leases would have to grow with the pace. That was not tried: their lengths are documented, and a lease's length never shrinks within a tenure.

**Test.** `TestSystemRangesHaveLeasesWhileAllSyncsTakeTwoSeconds`, marked as `majority-of-very-slow-disks`.
