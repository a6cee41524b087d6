# A copy with no replicas was proved current by nobody

**Found by** an independent test, by a model, as a lead. No wrong answer was shown.

## How it showed

A copy of a directory that had no replicas logged that its peers had proved it current, though it had heard from none.

## Cause

A copy waits for every node that it shares a range with, and this one shared none. Its original could since have been given replicas and have voted.
A snapshot from a peer that had not witnessed that would bring such a replica back without its votes.

## Fix

Such a copy joins under a new ID, unless it is started with `--moved`. It has no replica to lose. Waiting for every node of the cluster was the other
choice, and would let any dead node hold it up.

## Test

`TestACopyWithNoReplicasIsNotProvedByNobody` in `test/faults`.
