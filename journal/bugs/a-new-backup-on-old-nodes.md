# A new backup on old nodes

**What happened.** Nodes of 0.5 refuse the `restore` of 0.4, and a unit test showed that. Trying the real programs showed the case that it left out: a backup from after the upgrade was final went onto *nodes of 0.4*, by either release's command, with no complaint.
Balances were right. Statements failed as damaged, and those nodes know nothing of freezes, stored floors or closed days.

**Why.** The backup's format had not changed, since the new things are all in the keys' values.

**The fix.** A node says whether its cluster can still go back, and if not the manifest has format 3, which 0.4 refuses before it asks any node. The new command refuses to put such a backup into a cluster that is not final.
Backups from before that keep format 2, because going back may need them. The test that flips every byte then failed, since 2 and 3 differ by a bit, so the checksum of format 3 covers its digit.

A continuous backup that spans the upgrade has bases of format 2, and later changes in its log. A new version of the segments was the precise option, but 0.4 would take those for a damaged end of the log.
It reads every list of revoked certificates whichever base it uses, so the follower writes one more in format 3, at its next look after the upgrade.

| The program of 0.4, on its own nodes | Before | Now |
|---|---|---|
| A backup from before finalizing | Restored | Restored |
| One from after | Restored, and damaged | Refused |
| A continuous one that began after | Passed `--check` | Refused |
| One that spans finalizing | Not tried | Refused, for any time |

**What is left.** A backup that the program of 0.4 takes of a final cluster is not marked. Refusing that program would stop a running follower at the moment of finalizing, so the changelog has the step instead.
