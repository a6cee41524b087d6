# Cheaper writes and small reads

## The problem

Five nodes served 3.0 times etcd's requests a core on `day`, and the target is 4. Applying writes took 25% of their CPU,
and reads 12%. The guess was that this was computation: decoding, checking and evaluating each write five times.

It was mostly waiting for memory. Searching the memtable was 15% of the profile by itself. A node does a few writes in
each round and then sleeps, so every search starts cold: about 2.7 µs for each key inserted.

## Method

Shares of CPU are from 5 s profiles of five node processes, with 60 ranges and no link delay, at 30,000 to 36,000
requests a second on `day`. They ran on eight cores of a 32-core AMD EPYC virtual machine that other work kept full.
Each is one run, and repeats differed by about a fifth. Requests a core are from the same kind of machine with nothing
else on it, at 70,000 a second with five threads a node, in three alternating runs.

    leasekeeper lab up --dir DIR --nodes 5 --ranges 60 --rtt 0
    leasekeeper workload ledger --dir DIR --rate 70000 --preload 10 --warmup 2s --duration 6s

## What was kept

| Change | Commit | Measures | Before | After |
|---|---|---|---|---|
| Followers shelve writes, and apply them a range at a time, sorted | 9e737a1 | Commits to Pebble | 10.8% | 2.6% |
| Writes are decoded into reused memory | 42ab220 | Followers' evaluation | 3.9% | 2.8% |
| A table of rows answers small keys | 591f7f9 | Pebble's `Get` | 4.5% | 0.1% |
| A new request ID is known by its time | f87df71 | The holder's evaluation | 8.6% | 6.9% |
| Those four together | | Requests a core | 7,755, 8,100, and one overload | 9,487 to 9,777 |
| Huge pages for Pebble's memory | 6c21fcf | Requests a core | 9,487 to 9,777 | 9,641 to 10,261 |

The last row was measured with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which asks for the same pages. On `night`, at
25,000 a second, the first four took 2,877 to 3,063 requests a core to 3,581 to 3,705.

The rows flatter this benchmark, whose 4,500 merchants all fit. With 6,000 ranges and 450,000 merchants, `Get` only fell
from 6.1% to 3.4%. Applying fell from 25.6% to 12.7% there. An idle node grew from 89 MB to 100 MB.

## How followers put writes off

| Option | |
|---|---|
| Gather over half a memtable in one batch, which Pebble sorts and never inserts | Not built. Each such commit forces a flush, and either holds up the holder's writes while it is sorted or needs a second writer |
| Evaluate at once, and keep the effects in the engine | Not built. Evaluation would stay cold, and every reader of the engine would have to know what it lacks |
| Keep the tasks in the store, and sweep the ranges in key order | Chosen. It is only a slow applier, which the store already allows for |

The price is at a failover: a new leader first applies its shelf. So a shelf holds at most 1 MiB, and only writes whose
lookups came with them. It is emptied at the election, before the lease can be taken. Two bugs were planted, a leader that
keeps its shelf and a checkpoint that saves progress past one, and the simulation's default seeds found both.

## Compactions

A 5 s run hardly compacts. Over 105 s with 6,000 ranges, two threads a node and 22,000 requests a second, one run each:

| Flushes for each compaction of level 0 | Scans start compactions | A node wrote, sockets included | Flushes and compactions | Reads |
|---|---|---|---|---|
| 2, Pebble's default | yes | 4.0 GB | 11.5% | 7.8% |
| 4 | yes | 3.4 GB | 7.0% | 8.9% |
| 8 | yes | 2.6 GB | 4.7% | 10.4% |
| **4** | **no** | 2.7 GB | 6.6% | 8.3% |

Eight was as cheap here, with every table in memory. But a list must seek in each waiting table, which could be a disk read.

## What did not help

| Tried | Result |
|---|---|
| Profile-guided optimisation, from a profile of the same traffic | 9,415 to 9,670 requests a core, against 9,487 to 9,777. It cannot shorten a cache miss |
| Huge pages for all memory, by scanning the process's mappings once a second | 9,795 to 10,234, no better than for Pebble's alone |

## Against etcd

`bin/versus --duration 5s --rates ...` at 31c5bee, with the servers and the load on eight cores of the shared machine, and
two threads a server. Both sides batch more when they are short of CPU, so these figures are far above those from 32
cores and cannot be compared with them. Each is the range of three runs, or of two where marked.

| | Offered a second | Kept up | Requests a core |
|---|---|---|---|
| `day`, etcd | 24,000 | once | 4,265 to 4,471 |
| `day`, before | 65,000 | never | 11,935 to 12,576 |
| `day`, after | 65,000 | always | 14,375 to 14,705 |
| `day`, after | 80,000 | twice | 17,770 to 18,913 |
| `night`, etcd, two runs | 11,000 | once | 1,714 to 1,861 |
| `night`, before | 25,000 | always | 4,305 to 4,628 |
| `night`, after | 32,000 | always | 5,668 to 6,032 |
| `night`, after, two runs | 38,000 | never | 6,555 to 7,182 |

At each side's limit that is about 4.1 times etcd on `day`, and 3.8 on `night`. No run kept the latency budgets.

## What is left

With 6,000 ranges the loop takes 19%, spread over the Raft library's cache misses, and the log's syncs 10%. A follower's
decoding, checking and evaluation together take under 3%. That bounds what it could save by being sent a write's effects
in place of its lookups, so that was not built.
