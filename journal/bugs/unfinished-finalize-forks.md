# A restored disk counted after a finalization that was cut short

Known from the simulation, and shown on real processes by an independent test, by a model.

## How it showed

A node crashed during `upgrade finalize` from 0.2, and the command was not repeated. Two others stopped. The first returned, acknowledged a write, and had its disk restored. It then served the older value with those two, although all five ran the final version.

## Cause

In a range from 0.2, a voter with no name counted in any incarnation. The two had stopped before the name was logged.

## Fix

Every member has its floor raised before any node learns that the upgrade is final. The incarnation that takes that step notes so in its marker, and says so in its frames. A node that knows the upgrade to be final counts an unnamed voter only in such an incarnation, or in its first.
A reboot loses the note with the marker. So the upgrade still takes away no majority, and nothing that begins later counts without a name.

A node whose floor is raised, and whose version is not, now also finalizes by itself after 10 to 20 s. It logs an error with what blocks it for as long as it cannot.

| Other option | Why not |
|---|---|
| Count no unnamed voter once the upgrade is final | A range's first names would need all five voters, and the node that crashed would stop it |
| Take the note from the floor on the disk | The restored disk has that floor too |

## What remains

A majority in which no node has learned that the upgrade is final has 0.2's guarantees, whether they were down at the time or were put back to older disks. They see what they would if finalizing had stopped short, and no names could be logged to end a wait.

Doubting unnamed voters as soon as the floor is raised was tried in the simulation. The marked test of `majority-missed-finalizing` then passed. But when finalizing stopped after the floors, two nodes died and a third rebooted, the range was not served, and `node confirm` did not help, since version 2 has no epochs.
Today it is served. The change was taken out, because it leaves a live majority with sound disks no way to go on. It also could not cover a majority of disks from before finalizing, which see nothing new.

## Tests

`proof_unfinished_upgrade.txt` in the simulation, and `TestFinalizingThatHasReachedOneNodeFinishesByItself` in `internal/node`.
