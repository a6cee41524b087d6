# `node decommission` said that a directory with the only copy of a write could be deleted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** On nine nodes, three replicas raised a balance from 100 to 1000. Two lost their disks. The third had a damaged log, and rejoined under a new ID
with its files in `set-aside/`. `node decommission` of the new ID answered that its directory could be deleted. After that was done, `recover` brought back 100.

**Cause.** The command asked only about replicas under the given ID, and took a node that answered to have reported all that it held. A directory also holds
the files of the nodes that it used to be, remnants of splits, and histories that lost a conflict.

**Fix.** The command waits until every range has a holder, no range names the node or a predecessor, and the node keeps no conflicts. Of a silent node it says
that `conflicts/` could not be checked. The same mistake was in these places:

| Place | Now |
|---|---|
| `node decommission` of an old ID whose successor was leaving too | Waits for the successor, whose directory the answer is about |
| `node list` | Shows `decommissioned` by the same rule as the command |
| `node safe-to-stop` | Says no to a node with a predecessor while any range lacks a holder |
| `recover`, which took a silent node that is being decommissioned for one that has left | Refuses if a lost range names its predecessor. A node's record now has the ID that its directory had before |
| The manual, on a full disk, a dead disk and a rollback | Says how long to keep the files |

**Not chosen.** Asking the node what it has set aside fails when it is stopped, and the list of nodes knows its predecessors anyway. Counting only the
ranges that name a predecessor misses a range whose every copy is set aside, which no node reports.

**Cost.** A decommission does not report success while any range is down, even one that the node never had. Its replicas still move.
An empty disk at a dead node's address counts as its successor, so it too waits for the dead node's ranges.

**Test.** `TestADirectoryIsNeededForAllThatItKeeps` in `internal/ops/admin`, `TestALeavingSuccessorMayHaveAMembersFiles` in `internal/ops/recovery`, and `TestCommandsReportWhatCameOfThem` in `internal/cli`.
