# Archiving can take over half the CPU of posting

**Found by** the fault suite, beside other tests on its cores. **Still open.**

**How it shows.** Archiving an entry took 0.504 of the nodes' CPU for posting it, against a limit of 0.5. Other runs on a busy machine gave 0.43 to 0.46.

**Cause.** Not proved. The share was 0.32 to 0.43 before [a fix for restores](archive-round-after-restore.md#the-cost) added one small write to each round,
which seems too little to explain the rise. That fix keeps a post from applying twice, so it stays. Nothing was tried, since only speed is at stake.

**Test.** That assertion of `TestArchivingIsQuickAndCheap`, marked as `archiving-cost`.
