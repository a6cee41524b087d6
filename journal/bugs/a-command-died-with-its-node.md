# A command failed when the node that it had chosen died

**Found by** `TestABackupIsOneInstantThroughFailovers`, in one run of CI. It kills a node within 60 ms of a backup's start.

**Cause.** A command chooses one of its addresses, and made each admin call only there. The backup's own calls go to any node, so the test had passed for three releases. Encryption then added a question before them, whether the cluster has a key, and a kill during that call ended the command. `status`, `placement set --wait` and `node decommission` could end in the same way.

**Fix.** A call that is safe to repeat goes to a second address if its node is lost or silent. There is no third, because a call about a range that is down times out at every node, and 90 addresses would make that 15 minutes. Calls that change something still fail, and say so.

**Test.** `TestAQuestionOutlivesItsNode` in `internal/cli` kills or freezes the node during the call. Both cases fail without the fix. The fault test is unchanged.
On five real nodes, 120 backups each had a node killed or paused in their first 50 ms. Three failed before the fix, and none after it.
