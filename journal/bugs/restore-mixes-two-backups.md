# A restore mixed two backups

**Found by** an independent test of backups, by a model.

## How it showed

`restore latest` checked its backup and waited for nodes, while a nightly job moved the link. The restore failed, and was repeated on
the first backup's own path. That exited 0, with one key group holding keys of both.

## Cause

The files were opened again for loading, and a piece is compared with the manifest only at its end. By then its first batches were in
the cluster, and a repeat goes on after the last key that a range has.

## Fix

`Verify` keeps a hash of each 256 KiB that it reads, and a restore passes on no block that differs. It also resolves links once,
so a link that moves does not even fail the restore.

Keeping the files open was the first idea. It would miss a file that is written over in place, as by `cp`. The script that found the
bug had begun to pass once backups were compressed, although the cause was untouched.

It costs 8 bytes of memory for each block, and a block for each range being read. The time was not measured.

## Test

`TestARestoreLoadsOnlyWhatItChecked` in `internal/ops/backup`.
