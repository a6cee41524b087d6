# `recover` could not finish on full disks

**Found by** a model, which followed up a suspicion on node processes with 768 MiB disks.

| Survivors had | What happened | Cause |
|---|---|---|
| 100 MiB free, against a reserve of 192 | The users' ranges were rebuilt and never had a holder, so no delete could make room. The error named no node | The second voter refused its snapshot |
| Old files, and no free byte | Looking at the plan made the node panic | Opening a state writes its manifest |

Reading showed two ways to wait for ever, which no run on processes met. A flush waits while the disk refuses it, and the call that rebuilds has no deadline. And any change in
the count of ranges left was taken for progress, which a node that keeps exiting and starting supplies.

**Fix.** A full node takes a snapshot for a voter whose range may have no majority without it, [if it is short of replicas](full-node-takes-snapshots.md). Every snapshot of users' keys stops at the third of the
reserve that the log needs. A source checks for room before it flushes. Old files are opened only with 16 MiB free, and until then their node counts as yet to answer.
Each node reports a full disk, and the command names those. Only a count that it has not seen before is progress.

**Rerun.** With 100 MiB on both survivors the recovery took 3 s. With 30 MiB on either it named that node, and finished once there was room.

**Cost.** One `statfs` for each chunk of a snapshot, and a field in `ListCopiesResponse`. A source with less than a third of its reserve is refused even if its ranges would fit.

**Test.** `TestSurvivorsBelowTheirReserveAreRecovered` and `TestOldFilesOnAFullDiskAreWaitedFor` in `internal/node`, `TestASnapshotSparesTheLog` in
`internal/storage/state`, and `TestARunThatGoesBackAndForthGivesUpAndNamesTheFullDisk` in `internal/ops/recovery`.
