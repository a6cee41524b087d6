# A fresh window silenced a slow peer again

**Found by** `TestAHolderThatReceivesSlowlyGivesItsLeasesAway`, in one run of the fault suite. For 15 s, `status` could not reach the node with the slow link.

**Likely cause.** The new leader timed that node out every 1.7 s. Each silence reset the link's window to 256 KiB, which takes 1.3 s at 200 KB/s and drowns the heartbeats.

**Change.** After a silence the window starts from its least, 64 KiB. A peer that returns on a sound link needs two more round trips to reach the old size.

**That was not enough.** The test passed six runs of six both with the change and without it, but then failed 2 of 20 with it, in the same cycle of 1.7 s.
A build from before the work on takeovers and flow control failed 1 of 20, so the bug is older than those.

**The second change.** Whatever the window, each return sets off a catch-up that the link cannot carry. A peer that has fallen silent three times in a row, and
says itself that it wants no leases, is now sent old entries only from 8 s after its last silence. Ranges that need it for a quorum do not wait.

The test then passed 30 runs of 30. At the earlier rate of failure, that would happen by chance about one time in ten.

It was chance. The test failed again, and the [true cause](status-behind-a-backlog.md) was another.
