# The lagging transferee, and other things that need real data

## The problem

A lease sent to a replica that waits behind 50 snapshots leaves its range dead for minutes. The simulation shows that
the rule against it holds, but its snapshots are tiny. `test/bench/fullsize` asks the same of real processes with full ranges:

```sh
go build -o leasekeeper ./cmd/leasekeeper
go run ./test/bench/fullsize lagging --binary ./leasekeeper    # or group, or steady
```

All figures are single runs: five nodes on one busy 32-core virtual machine with one ext4 disk, a 128 MiB cache, default
round trips, and `day` traffic with every answer checked. "Load" is the machine's load average. No answer was wrong.

## The lagging transferee

The only western node stops. The ranges are filled until the others have cut their logs, and it returns on a slow link.
An operator keeps ordering leases to it. The check does not take the leader's word: a replica lags until it has itself
applied what its range had before the return.

| Change | Ranges, link, requests/s | Caught up | Worst wait | Load |
|---|---|---|---|---|
| None | 54 of 64 MB, 40 MB/s, 2,000 | 88 s | 317 ms | 93 |
| None | 18 of 8 MB, 2 MB/s, 500 | Not in 180 s | | 96 |
| Snapshots go singly | the same | 79 s | 900 ms | 51 |
| No leases while the round trip is up by 25 ms | the same | 78 s | 535 ms | 38 |
| Up by 10 ms (nodes on tmpfs) | the same | 83 s | 278 ms | 49 |
| The same | 54 of 64 MB, 40 MB/s, 2,000 | 88 s | 623 ms | 43 |
| Tables are deleted at 128 MiB/s | the same | 88 s | 739 ms | 51 |
| The log shrinks by 96 MiB at a time | the same | 88 s | **299 ms** | 58 |

In the last run 55 snapshots were queued, the system ranges came first, after 1.8 s, and 272 orders were refused. No
lease went early or was lost, and all were home when the node had caught up. No node passed 515 MB. The p99 of a
balance was 8.1 ms, and of a post 65 ms, so both were over their budgets, as they were in other runs before the return.

**Snapshots that never ended.** Four senders with four streams each had 64 MB in flight. At 2 MB/s the last window
outlasted the sender's 15 s, so it started again: 52 failures in 180 s. Now they go singly to a peer until one is quick,
and the answer gets a minute. System ranges and ranges with no majority do not wait their turn.

**A current replica on a crowded node.** Its own snapshot had come, but every frame still queued behind the others'.
Withholding leases until a node has caught up altogether would be simpler, but at full size that takes long even on a
link with room. So a node refuses leases only while snapshots are coming in and most of its round trips are swollen.

**Deleting the log.** Posts alone stalled, late in the run. The first guess was the shared disk, and the second Pebble's
deletions, whose pacing did not help here. A count of slow log syncs showed exactly one. Extended retention ends 30 s
after a sender's last snapshot, and one write then deleted 1 GiB of segments. Deleting as much by hand took 0.8 s.

One more run at 2 MB/s lost three leases and waited 1.4 s, when other writers stalled the disk for 2.5 s.

## A giant key group

A sixth node joins, another is decommissioned, and the whole group is read back after its lease has gone to the new one.

| Size | Rebuilt in | Worst wait | Memory | Left on the old node | Load |
|---|---|---|---|---|---|
| 1 GB | 19 s | 277 ms | 627 MB | 44 MB | 70 |
| 3 GB | 65 s | 629 ms | 543 MB | 0 MB | 45 |
| 3 GB, tables deleted at 128 MiB/s | 97 s | 205 ms | 588 MB | 89 MB | 41 |

The 629 ms came as the old node deleted its copy. Why the last rebuild was slower was not found. The wait for the old
node's disk ends once it is under a twentieth of the group.

## Steady state

Twelve ranges of 64 MB, six times the cache, take 2,000 requests a second while 2 MB a second are rewritten and read.

At first a node reached 789 MB in 13 minutes, with under 100 MB in Go's heap. The rest was Pebble's cache, spread over
one malloc arena for each thread. Side by side after two minutes, nodes had 383 to 478 MB by default, and 306 to 326 MB
with one arena and a fixed threshold for mapping. The engine now sets both.

That first run also had waits of up to 2.3 s, with log syncs stalled for over 750 ms on the shared disk, at a load of
about 100. The second ran for 20 minutes on tmpfs, so it says nothing of a real disk's stalls. Load was 35 to 88.

| Minute | 2 | 5 | 10 | 15 | 20 |
|---|---|---|---|---|---|
| Memory, MB | 375 | 393 | 411 | 395 | 399 |
| Directory, MB | 1,140 | 1,319 | 1,436 | 1,576 | 1,589 |
| Log, MB | 99 | 97 | 99 | 98 | 100 |

The ledger's posts add about 24 MB a minute for good. There were 13 splits, no lost lease, and a worst wait of 338 ms.

Two later runs were on the real disk, at 1,000 requests a second, on five cores. The first, at 598806b, shared those with
other clusters throughout, and the second, at 04b8884, for its first two minutes. Each cell has both.

| Minute | 5 | 10 | 15 | 20 | 24 | 32 |
|---|---|---|---|---|---|---|
| Memory, MB | 354; 357 | 356; 357 | 355; 356 | 373; 374 | 376; 374 | 408 |
| Directory, MB | 1,257; 1,374 | 1,385; 1,401 | 1,364; 1,511 | 1,485; 1,566 | 1,531; 1,580 | 1,573 |
| Log, MB | 100; 99 | 99; 100 | 95; 96 | 99; 99 | 98; 94 | 100 |

Neither lost a lease. The first had 44 log syncs of over 200 ms and a worst wait of 631 ms, and the second 3 and 260 ms.
Memory is about 20 MB higher after 20 minutes than after 5 in both, and a run of hours has not been made.

## A full disk

Pebble compacts under the pressure of writes, which a full node refuses, so deletes freed nothing. A full node now
compacts each table whose deletions cover 1 MiB. On five 2 GiB tmpfs disks, 225 MB of deleted keys gave back 187 to
219 MB a node, and every node took writes again within 15 s.

Pebble has no limit on one compaction's size, and one was seen to take about 700 MB. Tables now stop growing at 32 MiB,
but a compaction out of level 0 still takes in the whole base level. So the engine's file system refuses a compaction's
next table once only a third of the reserve is free. Filling those disks at full speed met that once, at 160 MB free.
