# A directory that was put back with a blank pulse voted at once

**Found by** an independent test of the fixes to the core, by a model.

## How it showed

A balance was raised from 100 to 1000. One node's older files were put back by content while the peers that had seen its later state were down. The
balance read 100, also once all five were back. The older files were from before the upgrade from 6117f8f, or from just after a power cut on XFS.
In the third case a power cut emptied the node's own pulse, and only `log/` and `state/` were put back.

## Cause

The pulse is never synced, so one that cannot be read must not count against its directory. A restore that writes such a pulse therefore left no sign.
6117f8f's pulse was always blank. Its identity names the mark by change time, which the upgrade left as it was, so the old identity matched again too.

## Fix

| The older files | Now show because |
|---|---|
| Are from before the upgrade | Once a start has saved an identity that names the mark by birth, it moves the mark's change time |
| Are from after a power cut | Each identity file names its own inode and birth. Every start makes a new one, so older content is always in the wrong file |
| Are `log/` and `state/` alone, after a power cut | A new file, `reach`, has the log's position. It is written in place and synced once a second |

Two relatives came from reading. Giving up a node's ID zeroed the position before the new identity was saved, so a failure between the two left the old node with
no evidence against its log. It is now zeroed when the next ID is assigned. And an identity of a later format was overwritten from a spare of this one.

## On the way

Taking every blank pulse for a copy was rejected. A power cut of the whole cluster would leave only unproved copies, which wait for an operator.
Syncing the pulse itself would put ten commits of the file system's journal a second in front of the log's. Replacing the mark at the upgrade was rejected, since a crash
between that and the saving would look like a copy.

Refusing every identity of a later format failed `TestEitherCopyOfTheIdentityIsEnough`: one flipped bit turns format 2 into 3. The spare is now used if both name the same process.

## What is left

After a power cut, a log from the node's last second passes for current, where otherwise only one from its last 100 ms does. A peer that saw the later state still notices.

## Cost

One more sync a second, of a block that exists, beside an idle node's ten. Its effect on latency was not measured. The lab's and the black-box test's stand-ins for a
rollback of the block device now remove the new evidence too, as a real one would.

## Tests

`blank_pulse_test.go`, `reach_test.go` and `later_format_test.go` in `internal/node/datadir`, and
`TestALogAndStateThatArePutBackAfterAPowerCutAreNoticedWithNoWitness` in `test/faults`.
