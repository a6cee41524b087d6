# The test of a lagging transferee read the queue too soon

**Found** by the fault suite: "the system ranges had caught up after 0.9 s, with 9 snapshots to come", where it needs over 27.

**Cause.** The check took the length of the queue for the number of snapshots still to come. The system ranges were done so soon that most user ranges' leaders had yet to queue theirs. The same run later saw 54 queued at once, and took 24.6 s to send them, so the system ranges had indeed gone first.
The new rules for small snapshots and for a follower's lag were suspected first. But three runs each of this code and of 0.3 all took 2.3 to 2.8 s, with 50 or 51 to come.

**Fix.** It counts the snapshots that have not been installed. The limit is the same.

The check that 54 are queued at once still has a thin margin, and that run met it exactly.
