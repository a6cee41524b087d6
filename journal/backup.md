# Restore: an init, and then imports

[One instant](one-instant.md) says how a backup is read.

## The problem

A restore must keep versions and revisions, which no ordinary write can choose.

Only the chosen design was built. The others were ruled out by argument.

## The files

A range's export is a stream of checksummed chunks, stored as it arrives, so its checksums run from the node to the restore.
Each worker appends to one file. A file for each range would have meant 120,000 syncs.

## Writing a cluster

| Option | Against |
|---|---|
| Ordinary puts | Lose versions and revisions, and take one request for each group |
| Each node reads the backup when it creates its replicas | Every node needs the files, and init cannot be resumed halfway |
| **Init with a starting revision, then imports through each range's log** | The data is written twice on five nodes |

Starting just above the backup's highest revision would be enough for the restored keys. But clients have seen the old
cluster's later revisions, and a compare on one could match a different value. So revisions start 10^10 higher.

A range's imports go one at a time and in key order. Its last key therefore says where to resume, and no record of progress
can disagree with the data.

Two guards are needed, since each has a hole that the other closes:

- The placement range says that the restore is unfinished, and nodes refuse clients. They learn of the end up to a second
  apart, so this cannot order a delayed import against a client's first delete.
- Each range takes imports only until its first other write. That is in its replicated state, so it holds on any holder.
  It cannot tell a client that other ranges are still empty.

Importing only missing keys was the first idea for the second guard. It would bring back a key that a client had deleted.

## A restore's speed

A range takes one batch for each commit across regions, so its speed is the batch's size over a round trip. Several
batches at once would go faster, but the last key would no longer say where to resume. Raising `--parallel` for small
ranges would raise the memory for large ones. So batches grew, and the flag now bounds bytes. On five shared cores:

| | Batches of 512 KiB, 16 ranges | Batches of 2 MiB, 32 MiB in flight, up to 256 ranges |
|---|---|---|
| One key group of 1 GB | 97 s | 46 s |
| Ranges of one key | 44 s for 12,000 | 17 s for 30,000 |
| 500 MB in 60 ranges, alternately | 9.9 and 10.9 s, 77 MiB | 10.1 and 9.7 s, 135 MiB |

The last has enough ranges to hide the round trips either way, and pays in memory.

## What was measured

[A later entry](one-instant.md#what-02-measured) has the figures of 0.2. These are from the first version.

The first memory figures came from the child's `ru_maxrss`, and gave 170 MB for both checking and restoring. That was the test
process's own peak, which a child inherits. The figures kept are `VmHWM`, sampled from outside.

A ledger in 12,000 ranges was backed up at 5,000 requests a second while one node was killed and another paused. The restore
was killed, repeated, and lost a node. All 26,977 posts acknowledged before the backup were there, and all 138,027 merchants
reconciled.

| Bug planted | Caught by |
|---|---|
| The export reads live values | Two keys written together differed, 1 and 11 |
| Nodes ignore the unfinished restore | A `get` succeeded halfway |
| A resume skips any range that has a key | 4,103 keys of 4,110 |
| No gap in revisions | Nothing at first: another range's higher index hid it. The test now asks for the gap |
