# Looking for damage in cold data

## The problem

A follower never reads its keys, and most of a ledger is never read at all. In 6117f8f damage stayed hidden until a failover or a
backup needed the data, and nothing ever compared two replicas. A balance that was changed from 1000 to 9000 on one follower became
9001 on all five once that follower got the lease: `TestRewrittenBalanceIsNeitherServedNorSpread` shows it on the old program.

## Two halves

Comparing replicas reads only the newest version of each key, and through Pebble's cache. It would miss filters, the blocks that
only a compaction reads, and a block that is good in the cache and bad on the disk. Verifying blocks misses whatever was wrong
before it was written. So there are both, and the data is read twice a day: 12 MB/s on a node of 427 GB. One core verifies
1.3 GB/s of blocks, and sums 270 MB/s of small records.

## Keeping its place

These were weighed, and only the last was built.

| Option | Trouble |
|---|---|
| A cursor over the key space on each holder | A range whose lease moves behind the new holder's cursor is skipped, perhaps every day |
| A fixed time of day for each range | It is missed if the holder is down then, and a wrong clock moves it |
| The time of the last comparison in the range's replicated state | A log entry for each comparison, and a change of format |
| Each node's own record of when it last compared each range, oldest first | A lease that moves is compared early. That errs on the safe side |

Tables are taken in order of their numbers, up to the newest at the start of the pass. Later ones have only just been written.
`TestFullNodeIsCoveredInADayThroughRestarts` restarts a node of 6,667 replicas every hour on a simulated clock.

## The command

The first sketch gave each node a job to start and poll. A range whose lease moved during the job then belonged to no node's, and
a job outlived its operator. Now the command asks for one step at a time, and keeps the list of ranges itself. It compares a range
until all its replicas agree, which is also how it waits for a repair.

Checksums were first paced at one step a beat, so the command took 35 s for 303 empty ranges. A beat now has an allowance of bytes,
which small ranges share, and it takes 2.5 s.

## A wrong guess

The test of the scrub under load first required that no lease move, and failed in both of its runs, with one and two moves. No peer
had fallen silent. A third run recorded the cause of its one move, which was the keeper's balancing within a region. The test now allows
that cause and no other.

## What each kind of damage costs

| What is bad | What the node does | Replicas that are refilled |
|---|---|---|
| A value, in a sound block | Lists its key as lost | That one |
| A block of keys, or a sector in one that cannot be read | Lists the block's keys as lost, and overwrites it with an empty block | Those between the neighbouring blocks: one to three as a rule, and more in a table of scattered recent writes |
| A block of request IDs | The same | Those whose IDs it may have had |
| Either, when a write in a log of 0.1 reads it | Stops before that write | That one |
| A block of descriptors and progress, while the node runs | Saves them again from memory | None |
| The same, found as it starts | Takes them from their spares, which are in another table | None |
| Both those and their spares, found as it starts | Keeps those replicas' keys, logs and votes, and waits for snapshots | Those in both blocks, which cannot vote until then |
| A filter | Overwrites it with one that excludes nothing | None |
| An index | Reopens, and rewrites the table from its blocks | None |
| A table's footer, properties or range deletions, or a table that is missing or cut short | Reopens, and replaces the table | All from its first key to its last |
| Pebble's manifest, while the node runs | Has Pebble write a new one | None |
| The same, found as it starts | Cannot open its state. It keeps the files, and joins as a new node | All |

*Reopening* restarts the node within its process, under the same ID, so its leases fail over. A block too small to hold an
empty one is also mended that way.

`state/DAMAGE` lists the lost keys until they have been refilled, so they stay unreadable across a restart. **Never delete
it.** `state/damaged/` keeps the original of every block and table that was replaced. Delete that once `status --check` succeeds.

`state/FORGOTTEN` has a second copy of the record of which request IDs the node has forgotten. Either copy restores the other. If both
are lost, all its replicas are refilled.

If both copies of a range's descriptor are bad on all five replicas at a start, its keys stay on the disks, but only a backup brings the range back. That is `descriptors-lost-everywhere`, and takes two bad blocks on each of five disks.
Nothing else says which entries of the log those keys include, or that they are not what a removed replica left, so to serve them could give a wrong answer. A third copy would only take three bad blocks on each.

## What the scrub cost in 0.2

| On one core | Rate | At the daily pace for 427 GB |
|---|---|---|
| Verifying blocks, in the page cache | 1,160 to 1,350 MB/s | 0.005 core, and 5.9 MB/s from the disk |
| A checksum of 200-byte records | 254 to 277 MB/s | 0.02 core, and 5.9 MB/s from the disk |

The command is the worst case. This is five nodes of 220 MB each, under 1,000 ledger requests a second, in four runs:

| | A node's cores | Balance p50 | Balance p99 | Post p50 | Post p99 |
|---|---|---|---|---|---|
| Without it | 0.23 to 0.35 | 1.6 to 1.7 ms | 5.9 to 7.9 ms | 41 to 44 ms | 62 to 70 ms |
| With it, again and again, under 10 s each | 0.34 to 0.48 | 1.6 to 1.8 ms | 7.0 to 9.8 ms | 43 to 45 ms | 64 to 69 ms |

Both were measured on a 32-core AMD EPYC that was busy with other work, and with all the data in the page cache. The pace for
427 GB is tested on a simulated clock, and has not been run on a disk of that size.

```
go test ./internal/storage/state -run '^$' -bench Scrub
go test -tags faults ./test/faults -run ScrubUnderLoad -v -rate 1000
```
