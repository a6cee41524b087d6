# A state that went back brought a removed replica to life

**Found by** an independent test of storage, by a model.

## How it showed

Two replicas of a range were down, and a third moved off its node. A balance was raised from 100 to 1000. That node was killed, and one
bit of its `state/MANIFEST` was flipped. Started beside the two that had been down, it made a majority with them. The balance then read
105 or 1000, by the node that was asked.

## Cause

Pebble takes a damaged last record for the end of its manifest, so the state went back to before the flush that saved the replica's
tombstone. The log had dropped that replica's entries and votes on the strength of that flush. The replica returned with its old
descriptor and an empty log, and voted. Peers could not tell, because they witness only the position of the log, which was whole.

The check for a bad record with a sound one after it did not help. A last record that is damaged looks exactly like one that a crash tore.

## Fix

The state counts the checkpoints that drop logs. The count is flushed first, and the write that drops the logs records it, as does every
later write. A state with a lower count than its log is an old disk, and the node joins under a new ID. Files of 6117f8f count as zero.

Two other places dropped logs, both at a start: for a tombstone, and for a newer replica of the same range. They now leave that to a checkpoint.

| Considered | Why not |
|---|---|
| Count every flush | Three nodes with a bad last record would all give up their IDs, though their logs can make the state good. A state that the log cannot make good already shows as a gap before the log |
| Save the count with the tombstone's own task | System ranges' tasks overtake users', so a flush could have the count without some tombstone |
| One copy of the count | One bad block would hide a rollback. It has a spare beside the ranges' spare records, and is unknown only if those are lost too |

## Cost

Each write of the log has two or three more bytes once the node has removed a replica. A log whose removal a crash interrupted stays until
the next checkpoint. Neither was measured.

## Test

`TestAStateFromBeforeARemovalIsRefusedOnceTheLogIsGone` in `internal/store`, and `TestDamageNeverLowersTheCountOfReplicaGCs` in `internal/storage/state`.
