# The marks of a resumed feed trail by more than 6.5 s (open)

**Found by** a model that compared the manual's promises with each other. The guarantee has no exception for resuming, while the client's page says that marks may then pause.

**Why no fix is possible.** A mark says that every change before it has been delivered. A feed that resumes from an hour ago must read and send that hour first, which takes as long as the disks and the link need.

**A condition that was not needed.** No mark passes a transaction that has voted and is still open, so the guarantee, and later the client's comment, also required that transactions finish. But while every range has a leaseholder they do: a prepare is given up after 3 s, and the holders finish what a dead driver leaves.
In the simulation, with five seeds each, marks trailed by at most 5.8 s when a driver was killed or links were cut in the middle of a transaction, and 6.3 s with transactions on disks whose syncs took 400 ms. The condition is gone, and the script `feed_marks_pass_open_parts` holds marks to the promise. Transactions that meet lost keys were not tried.

An index of the history by span would shorten the wait for a narrow feed. It is [speed work that was weighed before](../change-feed.md), and sets no bound.

**Test.** `TestTheMarksOfAResumedFeedTrailUntilItHasCaughtUp` in the simulation, marked `marks-trail-a-resume`. It fails outright unless the promise holds again 2 s after a resume from 10 s ago.
