# Noticing a directory that was put back from a copy

## The problem

Raft is safe only if a voter remembers what it acknowledged. A directory restored from a backup has forgotten some of
that, and looks healthy. Peers catch it when one that saw its later position is in reach. With none in reach, the
directory has to give itself away, and an honest restart of a bare majority must not look the same.

## Options

The table is reasoned from what each tool does to a file. The last column's cells are also cases of
`TestCopiesAreNoticed`, run with `cp`, `mv` and `tar` on ext4. rsync was not run: its case copies only the files whose
size or modification time differ, as rsync does.

| Restore | Inode and birth time | Inode and change time | The same, and a pulse file |
|---|---|---|---|
| `cp -a` or `tar` to a new place | caught | caught | caught |
| `tar -x` over the old files | caught | caught | caught |
| `cp -a` or `cp -R` over the old files | missed: the inode is reused | caught | caught |
| rsync over the old files | missed: the mark is skipped | missed: the mark is skipped | caught |
| `mv` within a file system | rightly passed | rightly passed | rightly passed |

A fourth option was to write a new mark at each start. That makes rsync restore it, unless the copy was taken from the
running node and put back after that same run, which is the usual shape of a nightly backup.

## The choice

The identity records the inode and change time of a file that is written once. A running node also writes one byte to a
pulse file each second, without a sync. A write gives a file equal modification and change times, and a restore that
keeps times cannot. The verdict is saved in the identity, since the next pulse would erase the evidence.

A copy of a directory that has no node ID yet takes a new directory ID. Otherwise a copy taken during `init` would find
itself in the plan, and create the same replicas a second time with no memory of their votes.

## What it costs, and what it misses

- `chown -R`, `chmod -R` and hard-link backups move the change time, so the directory counts as a copy. That costs a wait
  for its peers, or `--moved`, and no data.
- An rsync restore from a copy less than about a second older than the node's death may be missed.
- A block-level rollback keeps every time. Only a peer that saw the later position catches it.
- Disks that all lose synced writes at once end the cluster. With the log's sync taken out and the power cut to five
  nodes, four were proved old and set their files aside, and the fifth had no majority. Moving the files back did not
  help, and restoring a backup did. Giving up an ID only once a live cluster accepts the replacement would keep a way
  back. It is not built.

## Rebuilding

A directory that is proved old, or whose log or state is damaged, gives up its node ID and joins as a new node. Its files
are renamed into `set-aside/` rather than deleted, in case the other replicas are damaged too, and are deleted only if the
disk becomes nearly full. The first version did not sync `set-aside/` after the rename; cutting the power at each step of
the change, in `TestRetireIsAtomic`, showed the files lost.
