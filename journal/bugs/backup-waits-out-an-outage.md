# An outage leaves more than 15 s of writes unsaved (open)

**Found by** a model that compared the manual's promises with each other. The command's help promised 15 s with no condition, one page with one, and another with two.

**A wrong fix.** The help was first given both conditions. That changed the promise to fit the product, so all three now make it plainly, and the gap is `backup-waits-out-an-outage`.

**Why no fix is possible.** Nothing can be saved to storage that is out of reach. While a range is down, the other ranges' changes do reach the log, but no mark does. A moment after the last mark could have half of a transaction, or an effect without its cause, so a restore offers none.

**Test.** `TestAnOutageOfOneShardLeavesOnlyTheLastSecondsUnsaved` builds the log that each outage leaves, and finds the last 53 s unrestorable. It fails outright if the outage also costs moments from before it.
`TestAContinuousBackupOutlastsAnOutageOfItsBucket` shows that the backup catches up afterwards with no gap.
