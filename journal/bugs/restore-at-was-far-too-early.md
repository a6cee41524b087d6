# `restore --at` was 50 seconds early, and did not say so

**Found by** an independent test of backups, by a model.

**How it showed.** Clocks had been an hour ahead, so timestamps ran at half speed, and the follower was then away for 100 s. A restore to the middle of that time had none of its writes.

**Cause.** A resumed feed gives one mark for its whole backlog. A cut between two marks takes the smaller lead of timestamps over the clock, so that it is never late. Here the lead fell by 50 s.

**Fix.** Such times cannot be dated, since nothing recorded when the lead changed. To interpolate would be right in this case, but late after a leap, and a late cut restores the bad write that it was meant to leave out.
So a stretch whose cuts may be over 15 s early is left out of the windows, and `--at` takes the last time before it and says so.

The marks' own leads were not enough to go by. A mark in the middle of a backlog is dated as late as is possible, and the stretch after it then looks exact. So each mark also records its doubt.
A mark that ends several segments now keeps its first date, for the same reason.

**Test.** `TestNoMomentIsRestoredFarEarlierThanItSays`.

**Limit.** Segments of 0.3 record no doubt, and are judged by their leads alone.
