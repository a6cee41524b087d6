# An alarm waited for a decommissioned node

**Found by** an independent test of the fixes for trusted disks, by a model. No release had it.

**How it showed.** Disks were trusted, and one node had died for good. A leader then crashed with a write in its log that nobody had acknowledged, and saved it.
The file raised an alarm until all five voters should run together. The dead one was decommissioned, and `status --check` still failed.

**Cause.** We had just deleted the list of voters that a node took for harmless, since it also silenced true alarms. What was left excused only a node whose seat another had taken.
Adding a node and decommissioning the dead one does not record that.

**Fix.** A decommissioned node counts as replaced. The argument is the same: the other voters must be a majority, and none may have word that its disk went back.

**Test.** `TestADecommissionedNodeIsRetiredUnlessARecoveryGaveItUp`, with `TestAnAlarmThatAwaitsAVoterEndsOnceThatIsReplaced`.

**Left.** A node that joins after a disk was once trusted, while another node is down, also raises such alarms until that one returns or is decommissioned.
