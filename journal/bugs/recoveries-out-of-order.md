# Two recoveries of a cluster that was ahead of the clock began out of order

**Found by** a model, from reading [an earlier fix](recovery-took-revisions-back.md). Writing its test showed two more cases.

**How it showed.** A cluster's revisions are ahead of the clock if its backup was of one that had been restored or recovered in the last three hours. A second recovery, from
disks that had missed the first, then began below it in these cases. A condition on a lost write's revision could hold by chance.

| The first recovery saw a copy | Cause |
|---|---|
| From before the first request ID that the restore takes, which can be 20 minutes on | Revisions were counted from that date, and not from the restore. The copy's own age gave more |
| That never had a holder, such as one that the same run had just rebuilt | It leapt by 2^32, since its revision was past the time in microseconds |
| Whose holder's clock was a little ahead of the command's | The same |

**Fix.** The restore records when it was planned, and revisions count from then. The leap is kept for a copy that is past that count, or whose holder's clock was over a second ahead.

**Cost.** One more field in the record of a restore. The order still rests on the clocks of the machines that run the commands.

**Test.** `TestNoCopyOfARestoredClusterTakesARecoveryPastTheNext` in `internal/ops/recovery`. On real processes the second recovery began 19 million below the first, and now begins 7 million above it.
