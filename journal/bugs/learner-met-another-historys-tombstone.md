# After a fork, a repair waited on a learner that could never be filled

**Found by** repeating `TestARecoveryEndsHistoriesThatHaveMovedApart`, which failed in 2 runs of 24.

## How it showed

After `recover` had chosen between two histories, one range stayed at four live replicas and a learner. Nothing was logged. No answer was wrong.

## Cause

Both histories had split a range, and both had called the new half range 7. Both had also given one node replica ID 8 in it. If the winner's left half reached that node first,
the node buried the loser's range 7, and left a tombstone for replica 8. The stopped node's files showed exactly that. It then told the winner's learner that it was gone,
which the leader heeded only from an outgoing voter. The allocator would have waited 30 minutes.

## Options

| Option | Why not |
|---|---|
| Leave no tombstone for a replica of a fork | Its log would never be freed |
| Make replica IDs leap when a history is chosen | The learner can be added before its own range is chosen |
| **Drop a learner whose node says that it is gone** | Chosen. Dropping a learner is always safe, and the next has a higher ID |

Only the last was built.

## Test

`TestALearnerThatMeetsAnotherHistorysTombstoneIsReportedAndWorksUnderANewID` in `internal/store`, and `TestALearnerThatItsNodeRefusesIsDroppedAtOnce` in the allocator.

With the fix the fault test passed 72 runs of 72, on cores that were ten times oversubscribed.
