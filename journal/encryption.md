# Encrypting disks and backups

## The problem

`grep` found a customer's name in `log/`, `history/` and `state/`, and backups were only compressed. We wanted no file to show its data, keys that rotate under load, a wrong key that never looks like damage, and a cost under 5% of the CPU.

## Where the cipher sits

Every access to a data directory already goes through one `vfs.FS`, so the cipher wraps that. A node with no key does not have the wrapper at all.

| Option | Why not, or why |
|---|---|
| Encrypt values above the engine | Keys hold accounts' names and entries' IDs, and must stay in order. Compression would be lost |
| An authenticated cipher for each block | Tags change every offset, and a sector of the log would no longer be written whole or not at all. The log's mending of a flipped byte, and the repair of a table's block in place, would both go |
| XTS | Made for sectors that are written again, but the standard library has none, and one built from single blocks gets no pipelining. Appends that are not aligned would have to read first |
| **CTR, with the log's position in the counter** | 3.8 GB/s on large writes and 1.8 µs for a block of 4 KiB. In the log, 2.6 GB/s and 2.4 µs (`BenchmarkCipher`, one run on a busy machine). A flipped bit stays one flipped bit |

**The first plan was plain CTR by offset, and it was wrong for our log.** A segment is filled with blank sectors, written over, and then reused as another segment. Two images of the disk, such as two nightly snapshots of a volume, would have given the key stream from the blanks, and so every record. `TestTwoImagesOfASectorRevealNothing` shows that for a file without the cure. Each sector already carries its write's position, which only grows, and a restart copies the last segment to a new file. So the position is the counter's upper half, and is itself hidden by a fixed mask. Two images show only the difference of two positions.

What is left of that weakness: the history and the audit log write at the same offset again after a write that failed or that a crash cut off. And two copies of one directory that both go on can use one key stream, though only in the audit log, since every other file that they append to is new at each start.

## Where a file's key is kept

A registry of files, as CockroachDB has, must be synced with every create, rename and link. A header moves with its file for nothing. It takes two whole pages, so that the content stays aligned and one bad block does not cost the whole file. A file without a header is read as it is, which is what lets a running cluster be encrypted. The second header counts only if its key is known, since in such a file a user's value can lie just there.

The ring of data keys has two copies and a checksum, and names the operator's key. That is how a wrong key, a lost ring and damage are told apart. The identity says that there is a ring, or its loss would look like damage to everything, and the node would give up its ID.

## Rotation

Sealing the ring again takes no time, and is all that some systems do: old files leave only when they are compacted, which for cold data is never. That would also leave a cluster that was not encrypted at first half open for good. Converting at the start would keep a full node down for a quarter of an hour, and its peers would replace it. So a node copies each file while it serves, renames the copy over it, and moves the open handles across. Pebble keeps up to 16,000 tables open, and without that move the disk would hold everything twice.

A copy is dropped if anyone wrote, renamed or removed the file meanwhile. Users of that one file wait only from the rename until the directory is synced. A test writes, renames and crashes beside a rewriter that never pauses. It caught eight of nine planted bugs, and the ninth got a test of its own.

Data keys are never dropped from the ring. A walk of the directory can miss a file that is renamed under it, and dropping its key would lose it, to save 32 bytes.

## Backups

A backup leaves the machine, and is written once, so it gets GCM. Restores read pieces from the middle of large files, so each chunk of 64 KiB stands alone, with its own salt, and no second request fetches a header. A reader with a key refuses what is not encrypted, or anyone who could write to the bucket could swap a backup in. The sorted log of a point-in-time restore lies in a temporary folder, under a key that only that process has.

## What it costs

**It misses 5% on `night`, and is about at it on `day`.** Five nodes had 0.9 GB each, with `--cache 6MiB --memtable 1MiB`, as a model of full stores. In profiles of three of them for 15 s, on a busy machine, the package took 7.5, 7.4 and 5.9% of the CPU under `night` at 4,000 a second, and 5.8, 3.7 and 5.2% under `day` at 12,000. Under `day`, two thirds of that is the standard library's AES loop itself, and compactions ask for about two fifths. So what would help is fewer bytes read and compacted.

Alternating runs on a quiet machine could not show a difference of that size. With 150 entries for each of 4,500 merchants, a request of `night` at 16,000 a second cost 365, 407 and 443 µs without a key, and 452, 450 and 330 with one. One of `day` at 45,000 cost 149, 177 and 174, against 191, 174 and 137. The cores were nearly full, and `day` was held in one run without a key and in two with one.

## Three ways to lose everything

- **An old `keys` file, with its key.** Copies that differ were taken for a crash during a rotation, and the one that opened was saved over both. That destroyed the only copy of the newest data key. A start now reads every file's header first, as Pebble does for its tables anyway. A note of the newest key in the identity would be quicker, but the identity can be put back too.
- **A command that makes a key up**, such as `openssl rand -hex 32`, worked until the first restart. A new key is now asked for twice.
- **Any output of 32 bytes** was a key, even a complaint. Text of that length is now refused.

## A wrong guess

The ring was first read before the node opened its ports. A node on a stalled disk then answered no probe, which `TestANodeAnswersWhileItsDiskAndLogAreStalled` caught.
