# A crash while a node took a new ID left that ID behind

**Found by** a model, which followed up a suspicion on node processes. It failed the node's writes at each step.

| The ID came from | After the restart | Now |
|---|---|---|
| `recover` | The same command refused, for want of a node that had never run | It finishes |
| A working cluster, at the same address | The next ID succeeded the unused one, and `status --check` passed. But a drain or decommission of the directory was forgotten | The marks pass on |
| A working cluster, and the node restarts at another address | The unused ID never answers, and `status --check` fails until it is decommissioned, which takes no time | The next ID succeeds it |

**Cause.** The node saved the list of nodes that had its new ID as its cache, and only then its identity. Every census merged that cache. And marks passed only from the node
that the directory named, which the unused ID had already succeeded.

**Fix.** The list goes to a file of its own, `admission`, which becomes the cache once the identity is saved. Marks also pass from an earlier successor of the named node at that address.

**The last case** was fixed later. The directory takes a new random name at each start, so that two images of one disk never get one ID, and giving its earlier names would let any
clone displace the original. But both admissions name the same former node, and an ID that was never taken has no heartbeat. A newcomer now succeeds such an ID. One that is
running, and has yet to report, takes its place back as any replaced node does.

**Cost.** One more rename and sync when a node joins, and one read for each earlier successor.

**Test.** `TestACrashWhileTakingAnIDFromARecoveryLeavesNoNodeBehind` and `TestACrashWhileJoiningAndThenANewAddress` in `internal/node`.
`TestMarksOutlastAnIDThatWasNeverTaken` and `TestOnlyASuccessorThatNeverRanGivesWayToOneAtAnotherAddress` in `internal/cluster/membership`.
