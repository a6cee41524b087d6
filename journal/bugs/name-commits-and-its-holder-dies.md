# A range waited for a voter whose name had committed

Suspected from reading when [proofs](../proved-replicas.md) were built, and since reproduced in the simulation by a model.

## How it showed

One node was down, and another rebooted. The holder committed the new incarnation's name, and died before its notice of the commit got out. The three that were left were a proved majority, and waited for an operator.

## Cause

A name counts only once it is known to be committed, and only a leader could find that out.

## Fix

An entry has committed once a quorum has synced it in its own term, whoever learns so. [Replicas that have no leader](../fetching-without-a-leader.md) now tell each other their terms and the synced ends of their logs, and count a name's acknowledgements as the leader would have.

Two proved followers are not a quorum, so they must count the dead leader too. A leader usually sends an entry while it is still syncing it, and could lose it in a crash. So it now syncs an entry with names first, and says so in the entry. Proving a voter takes one sync longer.

Counting a name that is merely logged would be simpler, and loses a write in the model.

## What remains

A follower that has moved on to a later term cannot show that it took the entry in the entry's own term. So the range still waits if an election raised the followers' terms in that same moment, and then lost one of its voters.

## Test

`TestANameThatHasCommittedCountsThoughItsHolderDiesAtOnce` in `internal/testkit/sim`.
