# The recovery runbook said to wipe the only copies

**Found by** an independent test of operations, by a model.

## How it showed

Three nodes with damaged logs waited for new IDs, and they alone had a write. The runbook said to name them as lost, and its first step was to stop the lost nodes'
machines or wipe their disks. Followed word for word, it lost the write. With all five nodes in that state it would have wiped the cluster.

## Cause

"Lost" meant both a machine that is gone and an ID that its directory has given up. The first step was written for the former.

## Fix

The runbook and `recover --help` now say to stop only a machine that may still run as a lost node, to leave a waiting node running, and to wipe nothing until the recovery has finished.

## Test

No test reads the prose. `TestAClusterWhoseLogsAreAllDamagedIsRecoveredFromItsOldFiles` in `test/faults` follows the steps as they are now.
