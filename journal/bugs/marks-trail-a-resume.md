# The marks of a resumed feed trail by more than 6.5 s (open)

**Found by** a model that compared the manual's promises with each other. The guarantee has no exception for resuming, while the client's page says that marks may then pause.

**Why no fix is possible.** A mark says that every change before it has been delivered. A feed that resumes from an hour ago must read and send that hour first, which takes as long as the disks and the link need.
For the same reason no mark passes a transaction that has voted and is still open, so the client's comment now names that condition, as the guarantee does.

An index of the history by span would shorten the wait for a narrow feed. It is [speed work that was weighed before](../change-feed.md), and sets no bound.

**Test.** `TestTheMarksOfAResumedFeedAreNearThePresent` in the simulation, marked `marks-trail-a-resume`. It fails outright unless the promise holds again 2 s after a resume from 10 s ago.
