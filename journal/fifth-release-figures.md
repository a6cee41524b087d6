# What 0.5 measured against 0.4

0.4 is 1a558e35, and 0.5 is f1058f38, built with `go build -o lk ./cmd/leasekeeper`. They ran in turn, three times each, on 32-core AMD EPYC virtual machines. Cells list every run in order.
Scripts outside the repository drove the commands below. No answer was wrong, and no request failed unless the text says so. *Withheld* is the CPU time, in seconds, that the machine waited for its host.

## The main job

`lk lab up --nodes 9 --ranges 12000 --tls`, then `lk workload ledger --rate 40000 --warmup 6s --duration 20s` on nearly empty stores. In further runs, `lk lab fault` hit the busiest node, or east, for 5 s. Waits include the return.

| What | 0.4 | 0.5 |
|---|---|---|
| Server CPU a request, µs | 186, 145, 144 | 140, 140, 144 |
| Client and generator, µs | 70, 61, 61 | 60, 60, 62 |
| p99 of balances, ms | 7.2, 4.2, 4.2 | 3.8, 3.8, 4.3 |
| p99 of lists | 7.7, 4.5, 4.4 | 4.1, 4.2, 4.4 |
| p99 of posts | 63.9, 59.0, 59.0 | 57.8, 58.4, 58.4 |
| Worst wait: kill | 400, 426, 430 | 251, 320, 256 |
| Pause | 451, 444, 417 | 258, 235, 250 |
| Stalled disk | 407, 403, 389 | 224, 225, 244 |
| Region killed | 577, 614, 545 | 370, 399, 354 |
| Withheld | 7.4, 2.4, 1.2 | 2.1, 4.1, 1.3 |

## Full stores

Five nodes with TLS and 60 ranges shared eight cores, with their files in memory, and `--cache 24MiB --range-size 4GiB --history-size 128MiB`. `--memtable` was 1MiB for 0.4 and 2MiB for 0.5, whose default is twice as large.
`workload ledger --preload 300` put about 1.2 GB on each. Each rate then ran for 4 + 8 s from 48 clients, until one was not *held*: a request failed, under 95% of the rate was served, or a p99 passed 500 ms.
The steps were 36, 45, 54, 65, 78 and 94 thousand for `day`, and 14, 18, 22, 27 and 33 for `night`. The two clusters ran at once, on separate cores.

| What | 0.4 | 0.5 |
|---|---|---|
| `day` held, thousands a second | 45, 54, 45 | 78, 65, 78 |
| µs a request there | 166, 148, 160 | 100, 118, 102 |
| µs at 45,000 | 166, 165, 160 | 138, 138, 146 |
| `night` held | 18, 18, 22 | 22, 27, 22 |
| µs a request there | 424, 426, 363 | 322, 288, 327 |
| µs at 18,000 | 424, 426, 414 | 345, 334, 355 |
| Withheld | 4.2, 2.5, 1.7 | 2.0, 1.0, 4.3 |

0.5's first run failed 2,955 requests at 94,000 a second, which 0.4 was never offered. The steps are coarse, and the rates held may overstate `day`'s gain: both runs that held 78,000 probably reached it after `night`'s load had ended, and the cost at an equal rate fell by only 9 to 17%.

## Single calls

The method is that of [the comparison with peers](peers.md#method), with five servers on three cores. These runs used 1434c18f, which differs from f1058f38 only in the journal. The last two rows had delays between regions, 16 cores, and 5 s.

| Server CPU, µs | 0.4 | 0.5 |
|---|---|---|
| Balance | 9.3, 7.7, 8.8 | 8.7, 8.3, 6.7 |
| Post | 175, 110, 110 | 81, 73, 74 |
| Post, in batches of 500 | 61, 42, 43 | 32.0, 24.8, 24.6 |
| Transfer | 951, 628, 724 | 811, 639, 637 |
| Transfer to a hot account | 673, 562, 675 | 735, 598, 617 |
| Hot account, transfers a second, from 1,024 callers | 8,574, 8,627, 8,687 | 8,829, 8,217, 8,661 |
| From 8,192 callers | Not run | 8,196, 8,298, 8,327 |

Under 0.2 s was withheld in each run. With delays, the hot account's worst waits were 4.8 to 5.1 s in 0.4 and 4.5 s in 0.5, or 7 s with 8,192 callers.

## Busy cores

The last three tests ran at once, on separate cores of a noisy machine. It withheld 26, 36 and 2.6 s from 0.4's runs, and 93, 32 and 2.6 s from 0.5's.

Nine nodes with 12,000 ranges had a core each, 53 to 67% busy at 42,000 requests a second. Central's busiest node was paused for 5 s, and then east was cut off for 10 s.

| Worst wait, s | 0.4 | 0.5 |
|---|---|---|
| Pause | 1.17, 0.61, 0.53 | 0.49, 0.49, 0.29 |
| Its end | 1.17, 0.46, 0.20 | 0.18, 0.20, 0.17 |
| Region cut off | 2.44, 2.25, 1.81 | 1.77, 0.82, 0.69 |
| Its return | 4.05, 2.72, 0.64 | 1.23, 0.29, 0.50 |

Eighteen nodes with 23,976 ranges shared four cores at 1,800 requests a second, and east was cut off for 20 s. In 0.5 the cores were 81 to 85% busy, and the cut cost 0.8, 0.9 and 0.7 s.
The return cost 0.5, 0.9 and 0.9 s, and at least 98, 92 and 97% of ranges kept a lease. The second run misses the test's 95%. 0.4's runs were all stopped at 118 s, and gave no figures.

`lk workload ledger --profile marketplace --rate 10000 --warmup 5s --duration 20s` ran against five empty nodes of 0.5, with TLS and 600 ranges, on 11 cores.
A request cost 678, 668 and 638 µs. A payment's median was 137, 120 and 116 ms, and its p99 761, 323 and 314. The p99 of balances was 14.1, 6.4 and 6.6 ms, and the worst wait 1,130, 568 and 569.
