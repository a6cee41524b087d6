# A holder with syncs of 0.8 s neither served nor was replaced

**Found by** an independent check of clients' records, by a model. It was a regression from 6117f8f.

**How it showed.** A node had a hiccup, its neighbour was drained, and then its syncs took 820 ms. Its ranges had no lease for 11 s.

**Cause.** The hiccup had earned it a timeout of 750 ms, so it was silent for under 100 ms in each sync. That ended its streaks sooner than it could prove
them. Only the first follower in line can campaign in so short a silence, and that was the drained one, which puts itself last.

**Fix.** A sync is overdue only beyond the disk's [pace](slow-disks-everywhere.md). The holder is silent in its first slow sync at most, serves again, and
gives its leases away after 10 s. On real processes the longest gap was then 1.8 s, in one run. Telling the others who is drained was not tried: any
first follower that cannot stand would have left the same gap.

**Test.** The simulation's script `bug_slow_disk_beside_drain`.

**Cost.** Requests wait for the slow holder during those 10 s. The worst wait was 4.4 s, against 11.8 s before and 0.9 s at 6117f8f.
