# A test of backups raced its own decommission

**Found by** the fault suite, on a busy machine.

**How it showed.** `TestABackupIsOneInstantWhileReplicasMove` failed with "the backup was over too soon".

**Cause.** The test was wrong. It allowed a decommission a minute, but needed it to end within a backup of about 14 s. Decommissions took 4 to 20 s.
Nor did a pass prove much. The moves could have ended before the cut, and a backup that had lost its pins could have begun again unnoticed.

**Fix.** There are now two tests, and nothing in the product changed.

| Test | What it does |
|---|---|
| `TestABackupIsOneInstantWhileReplicasMove` | It has the old steps, rate and checks of the restored data, so the cut falls among the moves. Either may end first |
| `TestABackupKeepsItsInstantThroughAWholeDecommission` | The decommission begins once the copy has. The copy's rate makes it last at least 65 s, and it must outlast the moves and keep its first instant |

Each passed 20 runs of 20, with four clusters on six cores.

**What was not chosen.** Stopping the command until the moves end would cost no time, but nodes release the pins of a command that is silent for 15 s.

**Cost.** The new test takes about 105 s, beside the other parallel tests.
