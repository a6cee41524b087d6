# A directory that was put back by content voted at once

**Found by** an independent test of storage, by a model. A review of the journal and documents, by a model, found the case of a copy under a second old.

## How it showed

A node's directory was put back from an older copy with `rsync -rc`, while the peers that had seen its later state were down. It voted at
once, and a balance that had been raised to 1000 read 100.

## Cause

A restore was noticed only if it touched `mark` or `pulse`. Both were always empty, so a tool that compares content passed over them. A tool
that compares sizes and whole seconds did the same if the copy was under a second old. So did an operator who put back only `log/` and `state/`.

## Fix

Each pulse now holds its own inode number and birth time, and a position that the log has reached. Its size differs from that of the 63 before
it, and it is made every 100 ms instead of every second.

| The restore | Shows as |
|---|---|
| Replaces or overwrites the pulse | Content that names another file: the directory is a copy |
| Leaves the pulse alone | A log that ends before the pulse's position: the directory is old |

The pulse is never synced, so content with a bad checksum counts for nothing, and a power cut does not look like a copy. For the same reason
a modification time after the birth time is no longer a sign: a write, or a crash's truncation, leaves one. A time before the birth still is.

A file that is written after each sync of the log was considered. It would put a second file's stalls in front of every acknowledgement, and
`cp -a` would still put it back without a trace.

## What is left

A copy that has the very pulse with which its node died cannot be noticed. It lacks at most about 100 ms of writes, unless the pulse was held up. Closing that needs
a new file for each sync. On a file system with no birth times the pulse is rewritten in place, so a restore that also writes in place and sets no times is missed
if it leaves `mark` alone. In both cases a peer that saw the later state still notices.

## Cost

Ten small files a second in place of one, with no sync. The effect on a node's latency was not measured.

The lab's rollback of a block device had replaced the log and state alone, which now leaves a trace. It empties the pulse too.

## Tests

`TestAToolThatRestoresOnlyWhatDiffersIsNoticed`, `TestAPulseThatAPowerCutHasSpoiledIsNoCopy` and `TestTheLogsReachOutlivesRestartsButNotItsNode` in
`internal/node/datadir`, and `TestALogAndStateThatArePutBackAloneAreNoticedWithNoWitness` in `test/faults`.
