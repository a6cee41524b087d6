# A crash while a node took a new ID left that ID behind

**Found by** a model, which followed up a suspicion on node processes. It failed the node's writes at each step.

| The ID came from | After the restart | Now |
|---|---|---|
| `recover` | The same command refused, for want of a node that had never run | It finishes |
| A working cluster, at the same address | The next ID succeeded the unused one, and `status --check` passed. But a drain or decommission of the directory was forgotten | The marks pass on |
| A working cluster, and the node restarts at another address | The unused ID never answers, and `status --check` fails until it is decommissioned, which takes no time | **Open**, as `untaken-node-id` |

**Cause.** The node saved the list of nodes that had its new ID as its cache, and only then its identity. Every census merged that cache. And marks passed only from the node
that the directory named, which the unused ID had already succeeded.

**Fix.** The list goes to a file of its own, `admission`, which becomes the cache once the identity is saved. Marks also pass from an earlier successor of the named node at that address.

**Why one case is open.** Only the directory's random name links the two admissions, and it takes a new one at each start, so that two images of one disk never get one ID.
If it gave its earlier names too, any clone of a waiting node could displace the original. No code was tried for that.

**Cost.** One more rename and sync when a node joins.

**Test.** `TestACrashWhileTakingAnIDFromARecoveryLeavesNoNodeBehind` and, for the open case, `TestACrashWhileJoiningAndThenANewAddress` in `internal/node`.
`TestMarksOutlastAnIDThatWasNeverTaken` in `internal/cluster/membership`.
