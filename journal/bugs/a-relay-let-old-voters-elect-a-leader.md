# A relay let old voters elect a leader

**Found by** a review of the new Raft, by a model that had not written it. Release 0.4 has the bug too. No cluster and no seed of the simulation has shown it.

## How it showed

A replica moves in two changes of membership. In the test, a follower gets the first, and then nothing more from its leader. Another follower relays the second to it. The leader commits a write with two of the new voters.
The follower has applied neither change, so it campaigns among the old voters. It wins with the relaying follower and the outgoing voter, and commits its first entry in the place of the acknowledged write.

## Cause

A membership is in force once it is applied. That is safe only if a log with two changes knows the first to be committed, since a replica does not campaign until it has applied what it knows of. Appends and supplies carry a commit index. A relay has none.

## Fix

A relay stops before any change of membership, at the sender and at the receiver, since either may run 0.4. A range that fails during a change may need a fetch before its election.
A commit index in the relay would have spared that, but 0.4 neither sends nor reads one.

## Tests

`TestARelayDoesNotLetAnOldMembershipElectALeader`, and `TestGroupsAgreeInAStorm`, which finds such a log in half of its seeds without the fix. The comparison with etcd's library could not find it: the library does the same with such an append.
