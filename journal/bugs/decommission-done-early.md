# Ranges gave a node a vote after its decommission was done

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node was decommissioned half a second after it joined. The command said that its directory could be deleted, and in 9 of 88 trials ranges then took it as a voter for a few seconds.

**Cause.** The command counts the ranges that name the node. A holder's list of nodes is up to a second old, and its last survey older, so it went on adding and promoting the node.

**Fix.** A holder reads the list once it has added a learner, and adds or promotes no node that the latest list marks. Either that read shows the mark, or the learner was there before it, and the command waits.

The read is skipped while the list is out of reach, and given up after a second, so that repairs go on without the system ranges. That first left the window open.
Now a decommission also waits until every node that answers has heard of the mark, the leaving node included. And a holder that cannot read the list promotes only a learner that says it would take leases, which a node that knows of its mark never does.
In 0.3 a holder that took over a learner did not read the list either, which a later case of the test showed. The read now comes just before the promotion.

**Cost.** One small read for each promotion, and up to a second more for the decommission of an empty node. While the list is out of reach, a learner on an unfit node waits for its vote.

**Test.** `TestAHolderThatMissedADecommissionGivesThatNodeNoVote` in `internal/cluster/allocator`. The finder's script had no such voter in 30 trials.
