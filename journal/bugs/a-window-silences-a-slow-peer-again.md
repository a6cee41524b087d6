# A fresh window silenced a slow peer again

**Found by** `TestAHolderThatReceivesSlowlyGivesItsLeasesAway`, in one run of the fault suite. For 15 s, `status` could not reach the node with the slow link.

**Likely cause.** The new leader timed that node out every 1.7 s. Each silence reset the link's window to 256 KiB, which takes 1.3 s at 200 KB/s and drowns the heartbeats.

**Change.** After a silence the window starts from its least, 64 KiB. A peer that returns on a sound link needs two more round trips to reach the old size.

**Not proved.** The cause is read from the logs. The test then passed six runs of six both with the change and without it.
