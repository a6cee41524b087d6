# What grows faster than its input

## The problem

Scans, commands, the console, start-up, snapshots, backup and restore had each been timed at one size, or not at all.
`go run ./test/bench/fullsize large` times each at its usual size and at ten times that. It fails if an answer is wrong, or if
a step of over a second takes twenty times as long.

All figures are single runs on five cores of a busy 32-core AMD EPYC virtual machine. Those for "Before" are from
598806b, and all but the listings shared the cores with another cluster. [The first release's figures](first-release-figures.md#large-inputs)
are later.

| | Before | After |
|---|---|---|
| Scanning a prefix whose 1 GB has been deleted | 18 s, and 0.05 s for 100 MB | 0.011 s |
| `scan --reverse`, against `scan` | 75 s against 16 s, for 12,000 ranges | 24 s against 24 s, for 30,000 |
| `range list`, 120,000 replicas a node | 35 s | 3.7 s |
| The same with `--only` | 100,000 rows in 60 s | 9.5 s for all |
| A page of the console there | 0.6 to 1.2 s | 0.03 s, and 0.4 s beside a survey |
| Restoring a key group of 1 GB | 97 s | 46 s |
| Restoring ranges of one key | 44 s for 12,000 | 17 s for 30,000 |

[Backup](backup.md) has the last two.

## Scanning what was deleted

A range delete removes keys one by one, and the scan then read each dead value in turn. The first guess was that a
compaction would soon end it. On a quiet node none came: the deletions sat in the memtable, and 475 MB stayed on disk.

| Option, of which only the last was built | Against |
|---|---|
| Compact after a large delete | Scans are slow until it ends, and something must notice the delete |
| Write a range deletion in place of the single ones | Voids the whole table of rows, as destroying a replica does |
| Have Pebble flush soon after any range deletion | A timer of its own, in real time, would decide what a simulated crash keeps |
| **Write one on top of them, past 256 keys** | A scan still steps over the single ones that are in the same memtable |

It changes no answer, so replicas need not agree on it. Keys that are deleted a few at a time are still stepped over.

## Reverse scans

The directory's pages ran upwards. A cold client on its way down missed at each range, and fetched the 512 that it had
just left. Filling the gap from its lower end would need no change to the nodes, but costs a scan of 50 ranges 100 lookups.
Turning every page for a reverse scan would give a cold `list` a second read across regions, since entries are filed
under their range's end. So a page turns only if its key is exactly a range's end, which is where a scan comes in.

## Listings

Each page had the loop describe every replica, and then kept 2,000. The store now reports one page, which gave 4.3 s.
A filtered page also takes a census, so that listing still took 35 s. Pages of 10,000 made it 9.5 s. It is still a census
for each page. Keeping one between pages was not built, since the service has no state and any node may get the next call.

## 120,000 ranges on five cores

They never all had a lease. Nine nodes had 25,000 after 100 s. Five reached 55,000 and then lost them all, and so did
three, with over a core each. Every core was busy. So the listings above were timed on two of the five nodes, with no
majority and no leases, and the benchmark was run up to 30,000 ranges.

One cost did stand out. To count the ranges with no lease, each beat visited them all, which took 23% of a node's CPU
just when it had none to spare. A beat now visits 1,024. Publishing the whole count less often would have kept the long turn.

## Slow, but in proportion

- A scan asks one range at a time, at 0.8 ms each from the same machine, and a delete at 40 ms each.
- `scan` prints random bytes at 25 MB/s, a tenth of what the Go client reads. It has to quote them.
- Rebuilding a node took 14 times as long for ten times the ranges. That was not traced.
  [Installing snapshots](snapshots-install.md#a-new-nodes-disk) has a likely cause.
