# A backup at one instant

## The problem

6117f8f copied each range at a different moment. Each key group was whole, but `Archive` copies entries to other ranges and then
deletes them, and an outbox debits one group and credits another. A backup could have the later step without the earlier.

`internal/testkit/instant` runs six archived ledgers, six outboxes and four chains of writes between two clients, restores a backup,
and checks each. With a copy of two seconds and no fault, 6117f8f got all 16 wrong. With a node killed, paused or cut off it got 15, 16 and 16 wrong.
A first run passed once on 6117f8f, because that copy took 130 ms. The tests now add enough data for every copy to take seconds.

## Choosing the instant

The first three were compared before this work, in a simulation of 90 nodes and 120,000 ranges that is not in the repository. Only the last was built.

| Design | Longest wait added to a write | Against |
|---|---|---|
| Log a hold in each range, and then its release | 533 ms at 128 µs an entry, and 213 ms at 40 µs, simulated | The wait grows with the ranges. No simulated cut survived a node's death |
| Stamp writes with a sampled clock, and wait out its error | None, simulated | Wrong if a holder's machine freezes |
| Epochs: stamp at once, and apply nothing past a mark until all have answered | 51 ms, or 115 ms if a node dies, simulated | The applier must stop in the middle of a log. A successor must not serve while held, and processes that were not named must hear of the end from a peer |
| **Epochs: propose no write until all have answered, and stamp afterwards** | One round trip from the command, and at most 250 ms | The hold no longer overlaps the write's own replication, which costs up to a round trip between regions |

The last two differ only in where a write waits. Holding the proposal means that no entry of the new epoch exists before the instant. So
reads, the applier, successors and the frames between nodes need no rule at all, and the store has only a few small hooks.

The price is one more rule: a process that holds must not acquire a lease. Otherwise an unnamed holder could write after the
instant, and lose its lease to a named process that had yet to resume. The mark would then follow a named holder, and be accepted.

The command coordinates. A node could do it in its place, which would let the command run far from the cluster. But the command
already connects to every node for the copy, and it still reaches both sides when nodes are cut off from each other.

## The model

`internal/rules/cut/model_test.go` runs the real rules over 866,741 states, and finds a wrong backup when any of seven rules is left out.

- With three processes, a split, two takeovers and a rival cut all at once, it ran out of memory at 7 GB. It now tries three smaller beginnings.
- With two processes it found no need to hold acquisitions, nor to refuse a later epoch as a mark. Both failures need a third.
- It leaves out changes of voters, snapshots and restarts. The tests on real processes restart nodes, and a test of the engine installs a snapshot over a pin.

The tests on real processes cannot show that the hold is needed. The command's calls are not delayed there, so a hold lasts far less
than one write. Two tests in `internal/ops/backup` therefore hold without resuming, and check that a write and an acquisition wait.

## What a pin is

Raft snapshots use Pebble's file-only snapshots, which keep every file of their instant. That suits a transfer of seconds, and not a copy
of hours. In a store of 215 MB, a twentieth of the values were overwritten and everything was compacted:

| Open meanwhile | Tables afterwards |
|---|---|
| Nothing | 215 MB |
| A file-only snapshot | 431 MB |
| **A plain snapshot** | 229 MB |

A plain snapshot silently loses the keys that an ingest excises. The first version of the test of that exported 0 keys of 21, with no error.
Installs no longer excise, and `TestAnExportOutlastsWhateverHappensToItsReplica` fails if they do so again.

A fixed limit on the pinned bytes would need a figure that suits every disk, and Pebble counts only the bytes that snapshots have ever
made it rewrite. So a node releases its pins when half of its free space has gone, and the copy goes on from other replicas.

## Marks for idle ranges

An idle range renews every 5 s, and its followers hear of a commit only with the next entry. Left alone, the last pins would come 10 s
after the instant, and any failover of an unnamed holder meanwhile would spoil the cut. So each holder logs one announced renewal for each lease, at 1,000 a second.
With 1,333 leases and 6,666 replicas on each node, the slowest write went from 79 to 92 ms.

## Compression

The node compresses, so the network carries less too. The workload's ledger went from 5.5 to 4.4 MB, and 500 MB of keys with random
values to 438 MB. Real entries were not available to measure.

## What 0.2 measured

These are single runs on a 32-core AMD EPYC virtual machine that was busy with other work. Round trips between regions were
30, 75 and 45 ms, and the command was on the same machine, so its own round trips added nothing to the hold.

Five nodes with 6,666 ranges each have as many replicas and leases as one of 90 nodes with 120,000 ranges.

```
go test -tags faults ./test/faults -run NoRequestWaitsLong -v -pause-ranges 6666
```

| | Slowest read | Slowest write | Time for a backup |
|---|---|---|---|
| No backup | 10 ms | 79 ms | |
| Five backups in a row | 14 ms | 92 ms | 3.1 to 3.6 s |
| A command that dies during the hold | 8 ms | 286 ms | |

The hold is two calls to each node, however many ranges there are. A holder then logs 1,000 marks a second. Collecting the marks
of 120,000 ranges from 90 stand-in nodes takes the command 0.5 s and allocates 54 MB:
`go test ./internal/ops/backup -run XXX -bench CollectingMarks -benchmem -cpu 2`.

Nine nodes had 500 MB: 1,689,000 keys with random 256-byte values in 60 ranges, a tenth of it in one key group.

```
go test -tags faults ./test/faults -run InBulk -v -ranges 60 -backup-mb 500
```

The times for `backup` are of copying alone. Confirming reads each range once more, on another node and within its `--node-rate`.

| Command | Time |
|---|---|
| `backup`, which wrote 438 MB | 3.9 s |
| `backup --node-rate 100GB` | 2.7 s |
| `restore --check` | 0.3 s, from the page cache |
| `restore`, to five replicas | 13 s |

One range comes from one node, and is then confirmed by another, so a large key group is backed up at half of `--node-rate`. It is restored 2 MiB or 4,096 keys at a time,
with a commit for each. [The first release's figures](first-release-figures.md#large-inputs) include restores of a large group and of many small ranges.
