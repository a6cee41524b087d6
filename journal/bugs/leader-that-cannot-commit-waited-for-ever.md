# A leader that could not commit waited for ever

**Found by** an independent check of clients' recorded requests, by a model.

## How it showed

At 6117f8f, with east cut from west, leases moving between them and one central node killed, ranges with a live majority had no
lease until a fault ended.

## Cause

A leader counts the nodes that it hears, and one of them may have no replica yet. It then neither commits nor resigns. The
replica that reaches a true majority needs the leader's vote, and a leader never gives one. Only a leader that held the lease had a deadline.

## Fix

A leader that has waited to acquire for 3 s, or 2.2 s in a system range, steps down if another replica is campaigning. With no rival,
stepping down would gain nothing. Leaving absent replicas out of every majority was not chosen: it covers only one reason why a
node that is heard may not answer, and a new leader is often about to send that very snapshot.

The finder's script had stopped showing the bug before this fix: four runs had gaps of at most 2.4 s, and 64 simulated runs of a like
mix had none of 5 s. The wait was still in the code, and a test that takes a replica away and lets no snapshot through showed it at once.

## Cost

Not measured. An acquisition that takes over 3 s for want of CPU may now cost one more election, as followers could already force.

## Test

`TestALeaderThatCannotCommitGivesWayToAReplicaThatCan` in `store`.
