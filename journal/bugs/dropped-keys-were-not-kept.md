# A returning copy of lost keys was deleted

## The problem

A copy from an older recovery epoch was saved in `conflicts/` only if it had a write after the entry from which the range continued. That assumes that the range has everything up to that entry.
It does not if `recover` dropped damaged keys. A node that returned with those keys sound, and with no later write, reported nothing, and its copy could be deleted.
This was found by reading. `TestNodesThatReturnWithAKeyThatARecoveryLostKeepAndReportIt` shows it on real processes.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Compare the copy with the range's marks of lost keys | They are in the range's progress, and a removal is decided from a descriptor alone. `lost release` and `lost restore` also erase them, though the copy may be newer than any backup |
| Record no position, as for a fork | Every survivor would save a whole range that has none of the lost keys, and the operator would have to search those files for the one that matters |
| **Record the dropped spans in the descriptor, beside the position** | A copy is kept if some part of them is not known to be damaged in it. A list of over 1 KiB becomes the span of all keys, since descriptors travel in routes |

The rule also covers a survivor that can read the dropped keys but gave no patch, because it had missed a write.

## Two more losses of the same kind

- **A copy with known damage was saved as an empty file, and then deleted.** A comment said that the file had the keys before the damage. But it was written as a snapshot for a peer,
  which refuses to write anything of a range with a listed loss. `Snapshot.WriteReadable` now steps over the damage, and the log names what it left out.
- **A full disk could cost the files of a node that a recovery with no epoch gave up.** They were protected only while the node knew of no epoch for any key. They are now saved first if their range shows
  the leap of such a recovery, in its generation or in the term from which a later epoch continued. This one is tested only as a rule, and not on real processes.
