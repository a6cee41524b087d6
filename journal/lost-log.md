# A log that shows its own loss, and what happens when it cannot

## The problem

Version 1 of the log grew with each write. Zeroing or cutting its last 1.6 kB left exactly what a crash in the middle of a write leaves,
so the node dropped the rest and voted. With two peers that had missed the same writes it elected a leader, and a balance that had been
raised to 1000 read 100. When the nodes with the raise returned, their committed entries contradicted the leader's, and those ranges never
got a lease again.

## Telling loss from a torn write

No extra sync was allowed, and the format had to suit segments that are used again and written directly. The options were weighed on paper.

| Option | What it misses |
|---|---|
| Record the synced length in a second file | Costs a sync, or lags by all the writes since the last one |
| Put the previous write's position in the segment's label, with each write | A second block for each write, and the last write is not covered |
| End each write with a marker | Zeros from the middle of a write on look like that write being torn |
| Fill segments with zeros first | Zeros are what damage leaves |
| **Write only over valid sectors, each with a position and a checksum** | A disk that gives back a sector's old content |

With the last, a crash can leave only old sectors or new ones. An old sector inside a write proves that it was never synced, and anything
else is damage. A used segment is already made of valid old sectors, so using it again costs one label. The price is 12 bytes in 512, padding
to a whole sector, and writing blank sectors once for each new file. Those ride on the syncs of ordinary writes.

It assumes that a disk writes 512 bytes whole or not at all. The simulation used to tear writes at 64 bytes, and now does so at 512. On a disk
that breaks the assumption, a power cut makes a node give up its ID, and loses nothing.

### Cost

`GOMAXPROCS=2 go test ./internal/storage/raftlog -run '^$' -bench Paced -benchtime 25s`, twice, each time beside 6117f8f's, on a shared and busy
32-core virtual machine with ext4. The second checksum, described below, came later. Disk bytes are as the kernel accounts them to the process.

| Traffic | Version | CPU µs per entry | Disk bytes per entry | Mean µs per batch |
|---|---|---|---|---|
| Idle | 1 | 13.5, 13.9 | 89 | 2,095, 2,200 |
| | 2 | 11.5, 12.2 | 148 | 1,686, 1,943 |
| Busy | 1 | 12.8, 10.7 | 571 | 2,235, 2,301 |
| | 2 | 10.0, 8.5 | 701 | 1,660, 1,755 |

At first the blank sectors went in writes of up to 1 MiB, and disk bytes were 1,257 idle and 3,053 busy. The likely cause is that Linux
caches such a write as one large page, and accounts all of it at each later change. Writing them 4 KiB at a time gave the figures above.

## Damage in the middle

A lost write could have held anything, for any group. The first version skipped it only if the flushed state covered every group past it.
An independent check then flipped one bit in each of three nodes' logs, and all three gave up their IDs, which took every range down. Now:

- **One bad byte in a sector is corrected.** The sector's CRC locates it. By arithmetic, one in 30,000 sectors with wider damage would pass for
  such a byte, so each write has a second, unrelated checksum that must confirm the correction. That covers the last write too.
- **Entries are joined across a lost write only by proof.** Consecutive indexes are not enough, since the lost write may have replaced the earlier
  entries. It is safe if those had committed, or if the entries on both sides have one term. So only the groups that had entries in it have a hole.
- **A replica with a hole is absent until a snapshot reaches past it.** A later record restates its term, its vote and the end of its log. Its peers
  already send snapshots to absent replicas, and one that is older than the log's start is already refused. Giving it a new replica ID instead
  would have needed a majority to change the range's membership.

A group with no record after the damage still costs the node its ID, because the lost write may have held a vote. Naming each write's groups
again in the next would narrow that, for some bytes in each record. It is not built.

## Two histories

A whole disk that is rolled back still shows nothing. Retiring each node that turns out to have the other history would leave two nodes of five,
so only the replica gives way. Five things show a conflict:

| Sign | Why it is needed |
|---|---|
| An append that disagrees with a committed entry | The usual case. The Raft library answers such an append as if it agreed |
| An append over a logged write, once a voter is known to have run on an old disk | A commit index is saved only with the next entry, so the last acknowledged write looks uncommitted after a crash |
| Two leaders or holders in one term | Both histories often reach the same term, and then their logs seem to match. At first only an acquisition showed this, and a check on real processes found ranges that differed for as long as their leader lasted. Now its first message does |
| An entry of the last lease's term with another holder's signature | A leader of a later term would otherwise extend the shorter history with the longer one's writes, and spoil the keys that are kept. It costs two bytes an entry |
| A right half whose split the local parent has passed without applying | See below |

The last was found by a test. The losing history had split the range. Its right half, short of voters, sent a snapshot to a node of the winning
history, which took its own replica for a parent that was merely behind, and overwrote those keys. A range now records the position of its split.

The simulation's checkers reject any fork by design, so these cases are in `internal/store/rebuild_test.go`, on a simulated clock, and in
`test/faults/lost_log_test.go`.
