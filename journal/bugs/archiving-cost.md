# Archiving can take over half the CPU of posting

**Found by** the fault suite, beside other tests on its cores. **Still open.**

**How it shows.** Archiving an entry took 0.504 of the nodes' CPU for posting it, against a limit of 0.5. Other runs on a busy machine gave 0.43 to 0.46.

**Cause.** Not proved. The share was 0.32 to 0.43 before [a fix for restores](archive-round-after-restore.md#the-cost) added one small write to each round,
which seems too little to explain the rise. That fix keeps a post from applying twice, so it stays.

With [paced sweeps](../paced-sweeps.md), twenty runs on a busy machine gave 0.34 to 0.55, and three were over the limit. In a profile, no part was above a fifth: applying, the log, flushes,
and the page faults of young processes. Those runs also made huge pages, which took 9% and which a node now starts only after a busy minute.

With [cheaper deletes](../archive-and-tails.md), two runs gave 0.40 and 0.50. Cheaper posts raise the share.

With [blocks](../retention.md#archiving-in-blocks), three runs gave 0.54 to 0.61, against 0.57 to 0.71 alternating with them. What is left is the copying of the bytes, and the IDs.

**Test.** That assertion of `TestArchivingIsQuickAndCheap`, marked as `archiving-cost`. It fails outright if archiving takes more than posting, which is nearly twice the highest share seen.
