# A feed cannot resume once all of a range's nodes have been replaced (open)

**Found by** a model that [tested the feed](../change-feed.md). Changes are meant to be kept for an hour.

**How it shows.** A consumer stops, a key is written, and the five disks are replaced one by one. The feed then ends with the error for a cursor that is too old. It never skips the change in silence.

**Cause.** History is a node's own file, and a snapshot carries none.

**Not fixed.** Copying history would multiply the size of a busy range's move, and waiting would make every decommissioning take an hour. Neither was built. A former replica that still runs does supply what the present ones lack.

**What copying would cost,** by estimate. The history is one sequence for all of a node's ranges, at up to 8 MB a second, so the sender would read up to 29 GB for each snapshot. An index would not help a range with ten writes a second, which is then in a third of the blocks.
Records could simply be appended before the snapshot is installed, since readers check each against the one before. So the obstacle is the layout: history would have to be stored by range, or handed over once for all the ranges that go to one node.

**Test.** `TestAFeedResumesAfterEveryNodeHasBeenReplaced` in the simulation, marked `history-stays-behind`. Any other end of the feed fails it outright.
