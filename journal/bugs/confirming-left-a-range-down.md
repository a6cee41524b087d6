# A range stayed down after its disks were confirmed

An unrelated change shifted the simulation's random draws, and 4 of 1,100 seeds then failed. The 500 fixed seeds had passed by luck.
Each failure followed a lost disk and a correct `node confirm`. No write was lost. The two that were traced had different causes, and later runs found two more.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Replicas of unrelated ranges stopped, one after another, until a range needed `recover` | A replica stops when a new epoch lacks one of its writes, even an unacknowledged one. Any stopped replica made all its node's snapshots doubted, and a doubted snapshot stops its receiver | That doubt now spreads only where disks are trusted, since only there can a range fork | `TestAStoppedReplicaCastsDoubtOnOtherRangesOnlyWhereDisksAreTrusted` |
| Three live voters elected nobody | The only log that could win had noted a voter as taking no entries. Without that voter it saw no quorum to ask the operator's word for, and only a leader could have learned that the voter had recovered | A candidate also uses the word when it could not be elected at all without it | `bug_straggler_reboots` |
| A system range took over 3 s | A copy that takes no part was heard, so it counted as a likely voter until four campaigns had failed | It counts as absent at once | Only the seed that showed it |
| A stopped replica's keys were deleted, after being saved, while it was still a member | Its remnant names no replica, which any descriptor seemed to have removed | They stay until a snapshot replaces them | Only the seed that showed it |

The first guess for the first row was that the replica should not have stopped at all. It should: it cannot tell whether the operator was right.
The first fix asked whether disks are trusted now. A review found that a restart without `--trust-disk` would then hide a real fork, so the stopped replica records the answer.
