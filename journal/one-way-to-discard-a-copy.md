# A copy goes only on a proof or a file

## The problem

About 25 bugs were of one kind: one history of a range destroyed another's acknowledged writes. Each fix recognised one more sign of a fork, and a copy still went whenever no sign was seen.
[Lineages](lineages.md) began to turn that round, and independent tests of 0.3 then found three gaps.

- Three predicates said whether a fork was possible, and all read the present flags. [Dropping the flag](bugs/dropping-trust-disk-erases-a-fork.md) turned every guard off.
- Five paths saved a copy, and each failed in its own way. [One ended the node](bugs/saving-copies-ends-the-node.md), and [two went on without the file](bugs/fork-without-an-alarm.md).
- [Files that were set aside](bugs/set-aside-released-unsaved.md) were outside all of it.

## The design

| Part | Rule |
|---|---|
| `discard` | Each snapshot, removal and cut of a log passes through it. It acts only if every copy and logged write is proved to live on, or is in a synced file |
| `log/trust` | It opens when any disk is trusted, before the node acknowledges anything, and is set aside with the log. It settles once no disk is trusted and all peers have run together for 3 s |
| Lineages | A range that has ever had one keeps it |
| The saver | It writes one copy at a time, and leaves the disk's reserve. A copy that does not fit stays as it is, is tried again, and fails `status --check` |
| The alarm | What cannot be traced goes to `conflicts/`, and moves to `untraced/` once all its voters have run together |

## When to raise the alarm

A copy that is only behind, and one of another history, look the same to a snapshot from 0.2 or to a bare descriptor. An upgrade must be quiet, and a fork must not be.

| Option | Why not, or why |
|---|---|
| Alarm for all that is untraced | A holder that is killed under load leaves a write in doubt, so ordinary upgrades would need an operator |
| Compare the keys' revisions with the snapshot's | It is one more sign. It misses a key that both histories wrote, and a removal has no keys |
| Alarm if the copy took writes on a bare majority | That must be synced with each write, and it misses two restored disks |
| **Alarm until the copy's voters have all run together** | It asks for evidence that there is no fork, and needs no state but the file's name |

Only the last was built. A fork takes a voter that has lost writes, and the other voters that had those writes refuse it for ever. So the voters of a forked copy never all run together again, while those of an upgrade do within seconds.
Until then a node is down, and `status --check` fails in any case.

## A trusted disk as an automatic `node confirm`

A review proposed that a trusted disk which decides a quorum should start a recovery epoch, as a confirmed one does. Epochs order histories, fence the loser and tell clients, so that would be stronger than saving. It was weighed and not built:

- Release 0.2 cannot log an epoch. An upgrade, which is the default way to have trusted disks, would need all of this code anyway, and so would forks that 0.3 has already made.
- Each reboot beside an absent voter would start an epoch. That ends feeds' cursors, makes a continuous backup take a new base, and has the ledger check each account. Those who use the flag truthfully would pay that for nothing.
- The later epoch wins by itself, and here that is the history which lost the writes. Today an operator chooses.

It becomes the better design once version 2 is no longer supported, since lineages and the signs of forks could then all be deleted.

## Wrong guesses

- That hearing every voter now means that they run together. In one test the old disk had stopped just before its witness started, and had not yet fallen silent. The voters must now all have been heard for one common second.
- That `discard` could also replace the early saving of a fenced copy. No write was destroyed, but the model of overrides found a copy that nothing replaced, and so nothing reported.
- That lost voters could be waited for like any others. After a recovery at version 2, each survivor then raised an alarm for good. A file whose keys a snapshot replaces with the very same is now quiet.
- That every set-aside copy should be written out while disks are trusted. An independent test filled a disk that way, since saved copies are not compressed. Unless a recovery gave their node up, the files now stay where they are, and the node never deletes them.
- That a copy which is too old for a lineage should always be saved. With lineages kept for good, the same test got a false alarm long after an upgrade was final.
- That every voter of an upgrade returns. A run of random faults emptied one disk and killed another node, which then kept 44 files for good. A fork needs the restored disk in a bare majority on both sides, so `log/trust` now also lists
  the peers that no range has needed in that way since all last met. A file need not await one of those, and is quiet at once if all its other voters are such. The price is that a fork by two restored disks, of which no node has word, may be saved with no alarm.
  An independent test of this rule, by a model, showed that one disk is enough if its node was cut off from two others. A node judges by whom it hears itself, and not by who acknowledged the write.
- That this list was enough. The same fault test failed again, with a node that was paused while a peer's old disk was refused and rejoined under a new ID. On waking it found every peer silent, emptied its list, and kept 35 files that awaited the old ID for good.
  A file now awaits no node that has been replaced, unless a recovery gave it up or it is known to have been trusted as an old disk. The price is that wiping a restored disk ends the alarm, if every node that met it has restarted. The file stays.
  Word of an old disk is now kept on disk, and [the list has gone](bugs/true-alarms-were-silenced.md).

## What it costs

A cluster that never trusted a disk stores and sends nothing more. None of the following was measured at full size.

- A range that once trusted disks writes about 1 KB at each acquisition, for good.
- While disks are trusted, a follower drops a new leader's append until the writes that it would cut are synced. That can add a sync and a resend to a failover.
- If a voter does not return and is neither replaced nor [decommissioned](bugs/alarm-outlasts-a-decommission.md), or a survivor of a recovery was behind, a file that may be harmless waits for an operator.
- `untraced/` is bounded only by the disk. Its copies are [compressed](bugs/saved-copies-outgrow-their-data.md).

## What remains

- A witness records a peer's position with its next sync, so a disk that is restored from the last 100 ms before all its witnesses crashed is refused by nobody. Its lost writes are saved, with no alarm. That is `restore-from-the-last-moment`.
  Closing it takes a second sync before each answer, or the automatic confirm.
- "For ever" was too strong, since a node shows only its last 32 starts. [Such a node now keeps the alarm](bugs/true-alarms-were-silenced.md).
- The record was on the wrong side if the flag was first given while the nodes that had a write were down. [They are now told](bugs/trust-given-after-the-crash.md).
