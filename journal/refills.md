# Refilling a damaged replica

## The problem

One bad block retired a whole node. Three bad blocks in three different ranges, on three nodes of five, lost every range. A test
on real processes that damages five values of one range, each on four nodes, never served any of them again.

A replica's log and votes are separate from its tables, so bad tables need not cost it its vote. Once followers stopped evaluating
writes, a damaged one could go on applying them too. What was missing was a way to replace its data alone.

## Refilling from the leader

A damaged follower asks for an ordinary snapshot. The catch is that on a busy range the follower has passed the snapshot's entry by
the time it arrives.

| Option | Why not, or why |
|---|---|
| Stop applying at the snapshot's entry | Applying also changes the voters and the lease, which a voter must keep up with. It would stand still for as long as the transfer took |
| Replace only the damaged keys | They would be as of another entry than their neighbours, and the bounds of the damage would have to be exact |
| Install the older snapshot, and apply the log again | Chosen. It is what a restart does already. The entries are read back from the disk, and the log is not truncated past a snapshot on its way |

A refill from before the replica's last split or change of voters is refused, so that going back never undoes one.

## Checking a copy against a second replica

Three voters that agree overrule the others. Without a check, two unchecked copies of one wrong replica would be those three.

| Option | Why not, or why |
|---|---|
| A log entry that makes each replica compute a checksum | A range that needs a snapshot for its majority cannot commit one |
| A running checksum in the range's state | Each write would have to hash the value that it replaces, and a split would have to scan the range |
| Name the last committed entry in a message | Chosen. The message travels behind everything that the leader has sent, so no follower has passed that entry |

It costs each snapshot a round trip to the nearest follower, and one more reading of the range at both ends of that.

The first version ignored every message from a removed replica. A witness that was removed between question and answer then held up
its snapshot for good. The simulation found that in 1 of 300 seeds.

## When every replica is damaged

Then nobody holds the lease, so the data stands still, and copies can be combined with no regard to log positions: the last write
identifies them. A damaged replica may lead, to bring the logs together, and campaigns last.

The first idea was for replicas to exchange lists of damaged spans, and plan who sends what. But damage that nobody has read yet is
on no list. Instead each replica reads from a given key until it meets damage, and the asker goes on from the furthest point that two agree on.

The test on real processes found two faults that the simulation could not, since its damage is only an entry in the engine's list:

- A bad block also counted the key before it as lost. That was the one good copy of that key, so the range was stranded.
- Reading a bad block of 512 KiB took 11 s, which Pebble spends looking for the flipped bit. Each node in turn seemed to have a stalled disk.

With both fixed, every value was served 4.9 s after the five nodes started, in one run on a busy machine.

Reading the engine's code found a third. Lost request IDs were listed only as the keys of their groups, so a salvage would have
kept the replica's own incomplete IDs, and a retry could have applied twice.

## No excise

Large snapshots went in by `IngestAndExcise`. To cut a table, Pebble v2.1.7 seeks to each edge of the excised span, and does not
check the iterator's error. By its source, a bad block there reads as the table's end, and the rest of the table is dropped with
other ranges' keys in it. Installs now put range deletions in their tables instead.

The old keys then take space until a compaction, and a new table may land on a higher level than it did. What that costs on a full
store has not been measured.
