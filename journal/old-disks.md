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

## The first choice

The identity recorded the inode and change time of a file that is written once. A running node also wrote one byte to a
pulse file each second, without a sync. A write gives a file equal modification and change times, and a restore that
keeps times cannot. The verdict is saved in the identity, since the next pulse would erase the evidence.

That took `chgrp -R` for a copy, and Kubernetes runs it at every mount. With one peer dead, the node then waited for ever.

## Birth times

To the change time, `chgrp -R` and `cp -a` over the old files are the same event. These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Record the owner and mode, and excuse a change of them | Kubernetes sets the same group again, which still moves the change time |
| A counter in the pulse file's name | A rename each second makes `cp -R` and `chgrp -R` of a running node fail on a vanished file |
| The pulse's own inode number in its content | It needs a sync each second, or a power cut makes every node a copy |
| **A new, empty pulse file each second** | It needs birth times, so the first rule stays for file systems without them |

The birth time was rejected in the first table because `cp` over a file keeps its inode. That holds for a file that is born once.
A pulse that is born every second has a modification time equal to its birth time, and any restore breaks the equality, while a
change of owner touches neither. The directory's own birth time catches a tree of hard links.

A directory with no node ID takes a new name at each start, unless it has promised itself to a plan. A machine image taken after a first
start leaves no trace, and two directories with one name would be given one ID.

## What it misses

- An rsync restore from a copy less than about a second older than the node's death may be missed.
- A block-level rollback keeps every time. Only a peer that saw the later position catches it.

## Rebuilding

A directory that is proved old, or whose log or state cannot be opened, joins as a new node. It first gave up its ID at once. With
the log's sync taken out and the power cut to five nodes, four set their files aside and the fifth had no majority, and moving the
files back did not help. Now nothing moves until a working cluster has admitted the successor: see [one identity](one-identity.md).

The first version did not sync `set-aside/` after the rename. Cutting the power at each step of the change, in `TestRetireIsAtomic`,
showed the files lost.
