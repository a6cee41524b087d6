# One append-only file for every Raft log

This describes version 1. [lost-log](lost-log.md) says how version 2 tells damage from a torn write, and uses segments again.

## The problem

A node has 6,667 replicas. Idle, it must log 1,333 lease renewals a second within 0.1 core
and 20 syncs a second. Busy, it logs tens of thousands of entries a second. So all groups
must share each sync. Raft also asks for terms and recent entries from inside its step
function, where a wait on a stalled disk would stop the whole node.

## Shared file against Pebble

Both got the same paced traffic over 6,667 groups, with one sync for each batch. Pebble had
its default options, a key for each entry and hard state, a range delete for every 16 entries
of a group, and half-random values. The file kept 32 MiB. Pebble's side is
`BenchmarkPacedPebble` in commit `ac99483`, since removed.

    GOMAXPROCS=2 go test ./internal/storage/raftlog -run '^$' -bench Paced -benchtime 45s

Two runs of each, side by side, on a shared 32-core AMD EPYC virtual machine with ext4:

| Traffic | Store | CPU µs per entry | Disk bytes per entry | Mean µs per batch |
|---|---|---|---|---|
| 67 × 16 B every 50 ms | file | 10.2, 10.4 | 89 | 808, 820 |
| | Pebble | 14.3, 15.5 | 151 | 883, 930 |
| 75 × 500 B every 5 ms | file | 9.4, 9.6 | 572 | 918, 920 |
| | Pebble | 21.1, 21.7 | 2,055 | 717, 751 |

The file won on CPU and bytes, and lost on the time of a busy batch. The idle runs were too
short for either side to truncate. Pebble's side also lacks the index of terms that it would
need. Nearly all of the file's cost is per batch: an append takes the loop 141 ns
(`BenchmarkAppend`), truncation included. Replay of 267,000 renewals takes 63 ms and leaves
22 bytes of heap for each, of which 16 are the slot (`BenchmarkOpen`).

## Ways to make the sync cheaper

Each was a change of a line or two, run twice for 20 s, all side by side, and not committed.

| Variant | Idle: CPU µs per entry | Busy: CPU µs per entry | Busy: µs per batch | Busy: disk bytes per entry |
|---|---|---|---|---|
| As built: a growing file | 11.1, 11.3 | 10.5, 11.3 | 755, 873 | 571 |
| `fallocate` each segment | 10.8, 11.5 | 9.9, 10.8 | 682, 807 | 571 |
| Fill each segment with zeros first | 10.4, 10.9 | 8.7, 9.9 | 536, 676 | 1,390 |
| No receipt (see below) | 11.6, 12.9 | 11.3, 11.5 | 881, 893 | 571 |

`fallocate` is within the spread between runs. Zeros save about 0.2 ms a batch for 2.4 times
the disk traffic. Neither is used. Recycling segments was not tried: a slow load could
then read a file as it is being overwritten.

## Telling a torn write from damage

A crash keeps any subset of the last write's blocks, and that write must be cut. Synced data
must never be. Each write is one checksummed frame with its position in its header, so an
intact later header proves that a bad frame had been synced. That leaves the newest frame,
which has no successor. So after each sync the writer adds a 20-byte receipt, with no sync of
its own. Its cost does not show in the table above.

One case remains. If power fails before the receipt reaches the disk, and that same frame is
also damaged, it looks torn and is cut. `Log.Torn` reports every cut, and the position goes
back by one, which a peer that saw the later position will notice.
Version 2 has no receipts, and no such case: `TestHolesInTheLastWrite` and `TestNoWiderDamageLosesDataSilently` damage its last write, and it is never cut.
Only the last write of a crashed node of 0.1 is left, whose bytes are the same as a torn write's.

A manifest names the first and last segment, because otherwise the loss of either end leaves
a valid, shorter log. A rotation therefore takes four more syncs, and a truncation two.
Those have since [left the writes' path](spare-segments.md).

Open rewrites the last segment instead of syncing it. That one step cuts a torn tail
(`vfs.File` cannot truncate), and makes durable what a killed process left in the page cache.

## Truncation

Whole segments go, oldest first. One frame restates every group's hard state and base, and
the witnesses. Only after its sync does the manifest move on. A group that still needs an
entry from those segments has all its needed entries copied, not only the doomed ones. Copying
just those would save bytes, but replay would need a record that fills in the middle of a log.

The price: a group with more than a segment's worth of entries that are not yet durable in
the state engine holds truncation back until they are.

## Evidence

`TestAgainstModel` crashes at random disk operations inside writes, truncations and Open, and
passed 5,000 histories. Twelve faults were planted one at a time to check it, among them no sync, a
manifest moved before the checkpoint, lost witnesses, and a torn write taken for damage. It
found each within 100 histories.
