# The baseline

Commit `c60d718c667d` keeps leases by expiry alone: 8 s renewed every 5 s for user ranges, and 2 s
renewed every 0.5 s for system ranges. Later versions are measured against it.

## Method

[bench/failover](../test/bench/README.md), built from a later commit, ran this commit's binary:

    failover --binary ./leasekeeper --rate 10000 --trials 1 --seed N --parts PART

- Nine processes, 12,000 ranges, round trips of 30, 75 and 45 ms, no TLS.
- Profile `day` at 10,000 requests a second, a quarter of the peak for nine nodes. `night` was not run.
- 900,000 merchants, empty at the start. A run posted about 250,000 entries, so ranges were small.
- A 32-core AMD EPYC virtual machine. The three parts ran at once, each on its own cluster and cores
  (`taskset`: loaded 14, quiet 10, idle 8), and on one disk.
- Seeds 1 to 3, so **three trials of each kind**, not the ten that a target asks for. The host took CPU
  from the first run. It is included.

No answer was wrong and no request failed, of 5.6 million.

## Failures under load

Seconds, and the worst of the trials unless all are listed.

| Failure | Worst wait, each trial | Requests over 1 s, each trial | System lease | Last user lease | Caught up | 99% home |
|---|---|---|---|---|---|---|
| kill | 8.16, 8.14, 8.08 | 10,251, 11,668, 12,581 | 1.98 | 8.13 | 2.42 | 0.98 |
| pause | 8.27, 8.13, 8.14 | 8,354, 7,776, 5,018 | 1.82 | 8.26 | 2.24 | 0.14 |
| isolate | 8.08, 8.18, 8.08 | 7,402, 4,625, 7,185 | 1.82 | 8.09 | 2.36 | 0.29 |
| cut outbound | 8.23, 8.18, 8.19 | 5,187, 6,973, 7,897 | 2.08 | 8.14 | 1.80 | 0.26 |
| cut inbound | 2.16, 2.07, 2.17 | 678, 505, 1,174 | 2.08 | 2.27 | 1.60 | 0.26 |
| stalled disk | 2.77, 2.67, 2.71 | 1,073, 748, 853 | 2.43 | 3.16 | 1.99 | 0.24 |
| region killed | 8.25, 8.12, 8.14 | 21,082, 21,528, 20,647 | 1.69 | 8.22 | 3.22 | 4.47 |
| drain | 0.24, 0.24, 0.23 | 0, 0, 0 | 0.35 | 5.15 | 2.71 | 1.30 |

A holder that can still be heard gives its leases up, which is why two failures cost less than a lease.
For a drain the lease times are those of the handover. One node's leases stay in its region, so only
the region's row measures going home. The worst wait from a return onwards was 0.35 s.

## Failures with no traffic

| Worst of three, s | kill | pause | isolate | cut out | cut in | disk | region | drain |
|---|---|---|---|---|---|---|---|---|
| System lease | 1.66 | 1.78 | 1.92 | 2.07 | 2.01 | 2.55 | 2.05 | 3.24 |
| Last user lease | 8.12 | 8.18 | 8.11 | 8.08 | 2.50 | 3.69 | 8.16 | 4.32 |
| 99% home | 0.92 | 0.08 | 0.21 | 0.35 | 0.23 | 0.19 | 5.18 | 0.93 |

## No failure

The range of three stretches of 15 s. A node has 6,667 replicas on average.

| | Idle | 10,000 requests/s |
|---|---|---|
| Cores a node | 0.072 to 0.083 | 0.63 to 0.72 |
| Resident memory a node | 89 to 90 MB | 125 to 126 MB |
| Syncs a second, a node | 10 | 186 to 432 |
| Renewal entries a second, cluster | 2,352 to 2,387 | 1,886 to 1,920 |
| Frames between nodes, cluster | 0.49 MB/s | 9.9 to 10.3 MB/s |
| Requests a second per server core | | 1,541 to 1,765 |
| p99 of reads, of posts | | 7 to 24 ms, 58 to 85 ms |

Requests per core is the figure at this rate, and not a capacity.
