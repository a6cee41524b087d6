# A restore's speed

## The problem

0.2 restored 500 MB in 13 s. At that rate the customer's 7.7 TB would take 56 hours, and the aim was under two.
On 90 nodes that is 1.07 GB/s in all, or 11.9 MB/s for each node. With five replicas, each node must store 59 MB/s.

## The rig

Five `lab` nodes shared ten cores, with round trips of 30, 75 and 45 ms and write buffers of 32 MiB. The command had two other cores.
The backup had 3.0 GB in 60 ranges: 10.2 million keys with values of 256 bytes, half of them random.
The nodes' directories were on a RAM disk, since the machine's one disk was busy with other work. The times include the check and the creation of the cluster.

| Build | Time | For each node | A node's CPU | A node's writes, to files and sockets |
|---|---|---|---|---|
| 0.2 | 47.3 s | 12.7 MB/s | 69 to 77 s | 13.7 to 15.9 GB |
| 0.3 before this work | 50.7, 48.5 s | 11.8, 12.3 MB/s | 65 to 79 s | 11.1 to 11.4 GB |
| Tables end at ranges' bounds | 48.5 s | 12.3 MB/s | 53 to 65 s | 7.7 to 7.9 GB |
| **That, and a window of 4 MiB with no rests** | 38.2, 35.9, 34.8 s | 15.7 to 17.2 MB/s | 43 to 60 s | 7.7 to 8.1 GB |

The window was not measured without the tables. At the last rate, 90 nodes would take 1.4 to 1.5 hours. **That is a projection, and has not been run.**
Two hours needs disks that write about 150 MB/s each, and about 26 Gbit/s between regions if three of a write's four copies cross one.

## Three limits

**The command.** It kept 16 batches in flight however many nodes there were, and five nodes already use those. It also costs about a core for each 220 MB/s,
and 1.07 GB/s would nearly fill a link of 10 Gbit/s. The default is now two batches for each node, and `--shard` divides the work among machines.
This is what separates 56 hours from two. The rig cannot show it, since its nodes use up its cores.

**Compactions.** They were 36% of a node's CPU after only 2 GB, and their cost grows with the store. Each flush has parts of about ten ranges that lie far apart,
so its tables overlap everything between them. While a restore runs, tables now end at the bounds of each large range that is loading. Pebble then merges a range's tables about once, and after that only moves them.
`BenchmarkRestoring` in `internal/storage/state` is a scale model with a buffer of 1 MiB:

| The node that it models | Writes of each byte | Tables in the model |
|---|---|---|
| 64 GB, with a buffer of 32 MiB | 6.0 before, 1.9 after | 1,506 before, 17,383 after |
| 427 GB, with a buffer of 256 MiB | 9.3 before, 2.0 after | 1,104 before, 17,990 after |

The price is more and smaller tables. The model overstates the ratio for the full node, whose real tables stop at 32 MiB and would number several thousand anyway.
But 18,000 is more than the 16,000 that a node keeps open. What that costs reads after a restore has not been measured.

**The window for long writes.** It shrinks to one batch, and adds rests, whenever a write takes 60 ms more than the quickest. That protects other clients, and a cluster that is being restored has none.

## What failed

The first guess was that the window was the whole problem. A run of 500 MB showed nodes at half a core, and lifting the window took it from 13.5 s to between 9.8 and 11.3 s.
That attempt also ignored the peers' backlogs. On 3 GB it took 49.2 s, which is no gain: compactions used the CPU that it freed, and a follower fell so far behind that it needed seven snapshots.
It is in [a patch](attempts/restore-ignores-backlogs.patch). With the backlogs obeyed, one snapshot was seen in three runs. With 50 ms added to each sync, the larger window gained nothing.

## What is left

A node still spends about 16 s of CPU on each GB that it stores, and writes each byte to its log, in a flush and in one merge.
Having each replica fetch its ranges and ingest them as tables would write it once, and send it compressed. It was not built: every node would need the bucket's credentials,
and the data would bypass the log that repairs and resumption rely on.
