# The first release's figures

These were measured on the way to 6117f8f, against the targets of that time. [Performance](../docs/performance.md) has the present
ones, and [full-size](full-size.md) the runs on separate machines.

Every answer in every run was checked, and none was wrong. A wait runs from a request's scheduled time to its final
answer, retries included. Round trips are 30, 75 and 45 ms unless stated. Stores start empty, so ranges are small, except
under [Full-size ranges](#full-size-ranges). [The ledger](../docs/testing.md#the-workload) describes the profiles `day` and `night`.

| Target | | Measured |
|---|---|---|
| Worst wait of 1.5 s when a node fails at peak load | met on nine nodes | 1.37 s |
| Lease regained in 1.5 s with no traffic | met | 1.21 s |
| 4 s when a region is lost | met on nine nodes and on 90 idle ones, **missed** on 90 two-core machines under load | 1.5 s; 1.8 s; over 10 s |
| 400 ms for a drain or a lease going home | met, narrowly when a region returns | 246 ms; 398 ms |
| 99% of leases home in 15 s | met | 9.1 s |
| No lease lost in 30 minutes at peak load | met, on nine machines | none |
| No request starts an acquisition | met | by construction |
| 25,000 renewals a second, and 20 syncs a second a node, when idle | met | 23,700, and 10 |
| 0.1 core and 200 MB for an idle node | memory met, CPU **missed** narrowly | 0.10 core on average, and 143 MB |
| p99 at peak of 5 ms, 10 ms, and a round trip plus 15 ms | **missed** but for lists | 7.8, 8.6, and 22 to 25 ms over the round trip |
| 4 times etcd's requests per core | met near saturation | 4.9 on `day`, 4.2 on `night` |
| 2 times through etcd's client | **missed** on `day` | 1.9, and 2.5 on `night` |
| 400,000 requests a second on 90 two-core machines | **missed** | They hold 200,000, and answer 98% of 400,000 |
| 1,000 nodes and 1.3 million ranges | met when nearly idle | 0.08 to 0.12 core a node, and failover in 1.3 s |

## Failover

`go run ./test/bench/failover --parts loaded --rate 40000 --watch 2s --trials 4`, three times for each kind at 9097789, on a 32-core AMD EPYC
virtual machine whose host has other tenants: nine processes, 12,000 ranges that start empty, profile `day`, no TLS. No request
failed, of 49.9 million.

Each figure is the worst of its trials. The last four columns count from the node's return.

| Failure | Trials | Worst wait | Last lease regained | Caught up | 99% home | Worst wait until caught up | Worst wait after that |
|---|---|---|---|---|---|---|---|
| Kill | 12 | 1.37 s | 1.27 s | 6.1 s | 3.6 s | 209 ms | 210 ms |
| Pause | 12 | 1.30 s | 1.27 s | 2.4 s | 0.1 s | 215 ms | 205 ms |
| Isolation | 12 | 1.33 s | 1.24 s | 2.3 s | 0.2 s | 213 ms | 213 ms |
| Outbound cut | 12 | 1.22 s | 1.21 s | 2.1 s | 0.2 s | 179 ms | 213 ms |
| Inbound cut | 12 | 1.29 s | 1.28 s | 2.4 s | 0.2 s | 312 ms | 192 ms |
| Stalled disk | 12 | 1.20 s | 1.21 s | 2.2 s | 0.3 s | 197 ms | 221 ms |
| Region killed, 4,000 leases | 12 | 1.50 s | 1.52 s | 7.4 s | 9.1 s | 311 ms | 252 ms |
| Region cut off, 4,000 leases | 12 | 1.48 s | 1.58 s | 3.3 s | 6.1 s | 398 ms | 248 ms |
| Drain | 12 | 246 ms | all handed over in 2.8 s | 8.2 s | 4.0 s | 281 ms | 230 ms |

The baseline, c60d718, waits leases out. In three runs of one kill each, its worst wait was 8.2 to 10.0 s.

- **Missed:** reads of other ranges had a p99 of up to 155 ms during a node's failure, and up to 250 ms during a region's.
- A cut ends 1 s after the last lease is regained, and clients still reach the nodes behind it.
- Two failures at once can leave too few voters to end a lease early. The wait is then the lease's length.

The same command with other flags, at cc008ff, with no failed request:

| | `--parts idle` | `--profile night --rate 15000` | `--rtt 75,150,85` |
|---|---|---|---|
| Trials of each kind | 10, on five clusters at once | 1 | 1 |
| One node fails: worst wait | no traffic | 1.23 s | 1.47 s |
| One node fails: last system lease; last user lease | 1.21 s; 1.21 s | 1.16 s; 1.24 s | 1.43 s; 1.41 s |
| Worst wait: region killed | not run | 1.35 s | 1.47 s |
| Worst wait: drain | not run | 149 ms | 394 ms |
| Worst wait from a return on | no traffic | 649 ms | 984 ms |
| Caught up; 99% home | 2.7 s; 1.0 s | 12.5 s; 7.7 s | 6.2 s; 6.0 s |

`--parts quiet` has no failures. In one run of `day` at 40,000 a second, no lease was lost:

| For 15 s | Cores, MB and syncs a second, for a node | Renewals a second, in all | p99 of reads, posts | Worst wait |
|---|---|---|---|---|
| Idle | 0.08, 109, 10 | 2,362 | | |
| Steady load | 0.90, 277, 298 | 1,296 | 6 ms, 61 ms | 117 ms |
| A busy process on every core | 0.55, 334, 119 | 1,381 | 8.5 s, 8.7 s | 15 s |
| Disk hiccups of 200 to 500 ms, straight after that | 0.96, 332, 251 | 1,235 | 667 ms, 1.0 s | 2.5 s |
| Network hiccups of 200 to 500 ms | 0.97, 343, 275 | 1,311 | 109 ms, 307 ms | 597 ms |

**Missed:** the steady p99 is over the budgets for balances and posts. Beside the busy processes the nodes got 60% of the
CPU that they needed, and 109 of the run's 2.5 million requests timed out.

## Requests per server core

`test/compat/build && bin/versus --duration 5s --profiles P --contenders C --rates R` at 14155e0, on the same machine: five
servers with five threads each, no link delay, 4,500 merchants with ten entries each at the start, all cached. Each figure
is the median of three alternating runs, with the range in brackets. The rates are near the highest that each contender
keeps up with, which means a p99 within 200 ms. None of these rows keeps the latency budgets.

| Profile | Contender | Offered a second | Requests per core | Times etcd | p99 of balance, post | Kept up |
|---|---|---|---|---|---|---|
| `day` | etcd 3.7 | 40,000 | 2,511 (2,508 to 2,604) | | 63, 95 ms | 3 of 3 |
| | Through etcd's client | 60,000 | 4,676 (4,628 to 4,709) | 1.9, **missed** | 25, 143 ms | 2 of 3 |
| | Through our client | 80,000 | 12,197 (12,097 to 12,294) | 4.9 | 11, 22 ms | 3 of 3 |
| `night` | etcd 3.7 | 16,000 | 1,071 (1,037 to 1,074) | | 52, 38 ms | 3 of 3 |
| | Through etcd's client | 30,000 | 2,665 (2,562 to 2,671) | 2.5 | 15, 35 ms | 3 of 3 |
| | Through our client | 35,000 | 4,470 (4,034 to 4,534) | 4.2 | 6.7, 44 ms | 3 of 3 |

In the worst run, `night` through our client came to 3.9 times etcd. The baseline, c60d718, served 4,499 (4,224 to 4,623) a core
through its own client, on `day` at 40,000 a second.

The budgets, with no link delay, are a p99 of 5 ms for balances, 10 ms for lists and 15 ms for posts. On `day`, with the first three
rows from cc008ff:

| Contender | Offered a second | Requests per core | p99 of balance, post | Within the budgets |
|---|---|---|---|---|
| etcd 3.7 | 1,000 | 308 (305 to 309) | 5.2, 6.9 ms | 0 of 3 |
| Through etcd's client | 1,000 | 529 (519 to 555) | 3.0, 16.3 ms | 0 of 3 |
| Through our client | 1,000 | 839 (837 to 849) | 2.7, 13.0 ms | 3 of 3 |
| Through our client | 4,000 | 1,804 (1,796 to 1,874) | 3.6, 13.0 ms | 3 of 3 |
| Through our client | 16,000 | 3,949 (3,928 to 4,218) | 4.2, 15.1 ms | 1 of 3 |

**One merchant** sustains 25,000 requests and 5,000 posts a second on nine nodes (`workload ledger --hot 1 --rate 25000`,
recorded at 547ed73). In three runs of 10 s the p99 was 6 to 7 ms for balances, 6.2 to 7.4 ms for lists, and 46 to 63 ms for
posts. A fourth gave 15, 15 and 58 ms.

## Ninety nodes on one machine

Ninety processes with 120,000 empty ranges, no traffic and no TLS, at cc008ff on the same machine.

`leasekeeper lab up --dir D --nodes 90 --ranges 120000`, once, with three readings of `lab status --over 10s`, the last of
them straight after the restart:

| | Measured |
|---|---|
| Start, until leases are home | 21.6 s |
| Restart after `lab fault kill` of every region, until leases are home | 14.5 s |
| CPU of an idle node | 0.099 to 0.103 core on average, and 0.19 at most: **missed** |
| Memory of an idle node | 110 to 120 MB on average, and 143 MB at most |
| Syncs of an idle node | 9.9 to 10.5 a second |
| Renewals in the whole cluster | 23,452 to 23,691 a second, with no acquisition |

`go run ./test/bench/failover --parts idle --nodes 90 --ranges 120000 --kinds kill,region --trials 2 --watch 2s`, the worse of
two trials:

| Killed | Leases | Last system lease | Last user lease | Caught up after the return | 99% home |
|---|---|---|---|---|---|
| One node | up to 1,416 | 1.03 s | 1.21 s | 2.4 s | 1.1 s |
| A region of 30 nodes | 40,000 | 1.59 s | 1.79 s | 8.7 s | 7.8 s |

## Full-size ranges

`go run ./test/bench/fullsize`, five processes with a cache of 128 MiB, on a 32-core machine that other work kept full. One run each.

| | Result |
|---|---|
| A preferred node returns on a link of 40 MB/s, behind 55 snapshots, 54 of them of 64 MB | No lease moved early, and 272 transfers were refused. Worst wait 299 ms |
| A key group of 1 GB, and of 3 GB, is rebuilt on another node | 19 s and 97 s. Worst wait 277 ms |
| `steady --rate 1000 --duration 24m` at 04b8884, on five cores and an ext4 disk: 12 ranges of 64 MB, six times the cache, of which 2 MB a second are rewritten and read | From the fourth minute, a node's memory peaked at 342 to 394 MB each minute, and its log at 94 to 100 MB. Its disk went from 1.4 to 1.6 GB, as posts added about 12 MB a minute. No lease lost. Worst wait 260 ms |

That last run **missed** two p99 budgets: it had 5.1 ms for balances, 5.9 ms for lists and 67 ms for posts.

## Large inputs

`go run ./test/bench/fullsize large --binary ./leasekeeper --ranges 3000` at 8ffd0f2, on five cores of the 32-core machine, with
no other traffic. One run, in seconds. No step took 15 times as long for ten times its input.

| Nine nodes, one key in each range | 3,000 ranges | 30,000 ranges |
|---|---|---|
| Start and `init`, until leases are home | 4.4 | 13 |
| Restart one node until it is ready; all nodes until leases are home | 0.5; 3.0 | 1.1; 14 |
| `status`; `range list`; `lease explain` | 0.11; 0.20; 0.10 | 0.22; 1.4; 0.10 |
| The console: a page of ranges; a filtered page | 0.16; 0.09 | 0.16; 0.18 |
| `scan`, in either direction | 2.1 | 24 |
| `delete` across a hundredth of the ranges | 1.2 | 12 |
| Rebuild a node from snapshots | 6.4 | 91 |
| `restore` | 3.6 | 17 |

| Five nodes, one key group of random 1 KB values | 100 MB | 1 GB |
|---|---|---|
| Scan through the Go client; with `scan` | 0.27; 3.7 | 3.9; 40 |
| Restart one node until it is ready | 0.4 | 0.6 |
| Rebuild a node from snapshots | 4.9 | 19 |
| `restore` | 5.4 | 38 |
| `delete --prefix`; then scan it | 0.7; 0.007 | 6.7; 0.006 |

| Five nodes, 100 values | 100 KB each | 1 MB each |
|---|---|---|
| Put them in turn; get them in turn | 3.8; 0.04 | 4.7; 0.18 |
| One `put`; `get`; `txn` | 0.08; 0.05; 0.08 | 0.10; 0.06; 0.13 |

**Missed:** five cores could not keep the leases of 120,000 ranges, so the default size was not run. On two nodes with
120,000 replicas each and no leases, `status` took 0.5 s, `range list` 3.7 s, the same with `--only` 9.5 s, and a page of the
console 0.03 to 0.4 s, or 1.1 s with a filter.

Scans and deletes go one range at a time. The lab adds no delay to clients, so a distant caller pays a round trip more
for each range. [The journal](large-inputs.md) has what was fixed.

## Planned work

From the [fault suite](../docs/testing.md), with nine processes, 12,000 ranges and 10,000 requests a second, on 32 cores. One run at 9097789.

| | Took | Worst wait |
|---|---|---|
| Growing to twelve nodes | 100 s | 180 ms |
| Decommissioning three | 56 s | 190 ms |
| Restarting all nine in turn | 135 s | 270 ms |

These need spare CPU. On two cores they [miss 400 ms](bugs/waits-without-spare-cpu.md).

[Backup](one-instant.md#what-02-measured) has its own timings.

## Longest checks

| Run | Result |
|---|---|
| Simulation seeds 1 to 20,004 at 8f115e8: 214 hours of virtual time, 432,000 faults | No violation. Once faults eased, a system range had a lease within 2.8 s, and a user range within 6.1 s |
| `verify --duration 15m` with seeds 8500 to 8503 at 8f115e8: 338 rounds, 3.9 million answers | Every promise held. The longest times with no lease were 2.4 s for a system range and 3.6 s for a user range |
| `verify --duration 1h --seed 8400` at 9097789, on eight cores: 304 rounds, 3.9 million answers | Every promise held. The longest times with no lease, for system and user ranges, were 1.8 and 2.2 s with no traffic, and 2.2 and 5.1 s under load. Leases were home within 8.2 s |
| Five machines at 9097789, with TLS, 3,000 ranges and 10,000 ledger requests a second. Four clocks were set 250 ms off either way, and one stepped by 20 s. Full and one-way partitions, a pause, and power cuts to a node, a region and all | 2.6 million answers, none wrong and none failed. All 503,848 acknowledged posts survived. The worst wait was 1.1 s for a node, 1.3 s for a region, and 7.4 s through the cut to all |
| [A separately written client and checker](independent-check.md): 194 rounds and six floods at 9097789, and 163 rounds with no flood at 8f115e8 | No wrong answer and no lost write. One of its 59 checks broke: service took 12 and 13 s to be normal after two floods, against its limit of 10 s |
