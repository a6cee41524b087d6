# What 0.5 measured against 0.4

0.4 is 1a558e35. 0.5 is 4ebd0ecd in the first section, and bfd01734 in the next three. Cells list every run in order, and no answer was wrong. The machines, and the commands of the main job, the single calls and the busy cores, are those of [the earlier build](#the-earlier-build).
*Withheld* is the CPU time, in seconds, that the whole machine waited for its host. A run of three minutes has about 6,000 to use.

## With fenced commits, merges and payments

The releases alternated, with no warm-up run. No request failed. The runs were shortened to save time, as each part says.

### What the features cost

1fd42def and 45e8841a alternated on a quiet machine, with nine nodes, 12,000 ranges, no TLS and 40,000 `day` requests a second. Over 15 s a request cost the nodes 158, 143 and 139 µs before, and 134, 134 and 139 after.
So payments, retention, residency, merges and fenced commits together cost the main job nothing that shows. Savings landed among them, so this is not the cost of each.

### Capacity

The method is that of [full stores](#full-stores), but both releases had `--memtable 2MiB`, and each rate ran for 3 + 6 s. `day`'s generator had ten cores and `night`'s six. The nodes' cores were the limit in every run.
Cells give the server's µs for a request, and in brackets the worst p99 of the three calls in ms. A rate that was not held is in bold, and ended its run.

| What | 0.4 | 0.5 |
|---|---|---|
| Withheld | 3.0, 1.0, 5.5 | 2.1, 1.1, 15.6 |
| Filling, s | 85, 78, 76 | 72, 72, 73 |
| `day` at 44,000 | 164 (103), 157 (75), 162 (94) | 150 (76), 142 (71), 153 (95) |
| 52,000 | 150 (156), 148 (114), 148 (127) | 138 (80), 126 (83), 142 (126) |
| 61,000 | **150 (1,179)**, 133 (279), 134 (427) | 127 (130), 125 (110), 128 (290) |
| 72,000 | Not run, **143 (3,777)**, **122 (1,605)** | **118 (2,945)**, 111 (189), 112 (350) |
| 84,000 | | Not run, **97 (3,158)**, **103 (5,297)** |
| `night` at 17,000 | 420 (93), 404 (78), 406 (85) | 339 (69), 353 (67), 353 (79) |
| 21,000 | 366 (142), 369 (108), 376 (387) | 322 (76), 303 (76), 333 (99) |
| 25,000 | **409 (2,720)**, 322 (287), **380 (2,297)** | 309 (136), 299 (95), 312 (189) |
| 30,000 | Not run, **371 (3,815)**, not run | **280 (582)**, **271 (611)**, **299 (1,369)** |

**Both profiles hold about 1.2 times as much, against targets of 1.6 and 2.** That is one step, so it is coarse. At the first rate the median cost fell by 7% for `day` and 13% for `night`. No rate kept the p99 budgets in either release.
The earlier build held 78,000 twice, at 100 to 102 µs, and cost 138 to 146 µs at 45,000. That was another machine and other steps, so it neither shows nor rules out a loss since then.

### Failures beside each other

The main job had 20 cores. Its steady run lasted 12 s in place of 20, and watched a node's return for 8 s and a region's for 16, in place of 10 and 22. Busy cores and then a slow node ran on the other 12, with their files in memory.
The node was slow for 36 s in place of 60, and the last 26 count.

| What | 0.4 | 0.5 |
|---|---|---|
| Withheld, of about 5,000 | 722, 57, 7 | 434, 212, 737 |
| Server CPU a request, µs | 203, 174, 159 | 176, 144, 149 |
| Client and generator, µs | 72, 75, 73 | 65, 57, 59 |
| p99 of balances, ms | 49.3, 11.2, 4.4 | 20.1, 4.1, 4.5 |
| p99 of lists | 59.0, 11.7, 4.6 | 23.2, 4.4, 4.7 |
| p99 of posts | 118.4, 72.0, 59.0 | 81.9, 57.8, 60.2 |
| Worst wait: kill | 440, 419, 425 | 235, 219, 254 |
| Pause | 480, 463, 418 | 236, 263, 3,363 |
| Stalled disk | 410, 406, 419 | 273, 242, 482 |
| Region killed | 581, 614, 607 | 310, 293, 335 |
| Busy cores: % busy | 67, 60, 54 | 62, 49, 57 |
| Requests that waited over 1 s | 152,986, 5,165, 106 | 0, 0, 0 |
| Worst wait, s: pause | 2.35, 0.68, 0.56 | 0.37, 0.49, 0.36 |
| Its end | 1.14, 0.23, 0.18 | 0.33, 0.23, 0.24 |
| Region cut off | 2.76, 1.34, 1.19 | 0.71, 0.57, 0.50 |
| Its return | 4.46, 1.95, 0.64 | 0.46, 0.40, 0.39 |
| Seconds until 99% of leases were home | Over 16, over 16, 9 | 8, 7, 7 |
| Slow node: p99 of balances before, ms | 9, 6, 8 | 3, 12, 14 |
| While it was slow | 146, 131, 129 | 8, 60, 17 |
| p99 of posts before | 53, 48, 50 | 44, 58, 63 |
| While it was slow | 250, 222, 213 | 69, 142, 82 |
| Worst wait while it was slow | 462, 355, 400 | 87, 340, 119 |

**The pause of 3,363 ms is unexplained.** Its run had the most withheld, but we have only the run's total and no logs. 0.4 had nearly as much withheld in its first run, and its pause cost 480 ms.
[An earlier build](#a-busy-host) also had one very long pause on a busy host, of 15 s, so the pause should be repeated on starved cores with the logs kept. In both sets more was withheld from 0.5 than from 0.4, and we do not know why.

In 0.5's second run the slow node had 164 leases again halfway through, and then lost them. That run has the worst p99s beside a slow node.

There was no time to compare 4ebd0ecd with 1fd42def, so **it is not shown that the features between them cost the main job under 3%**.

## A busy host

The releases alternated. To save time, three benchmarks ran at once: the main job on 17 cores, busy cores and then a slow node on 12, and `test/bench/ranges cost` on three. All but the main job had their files in memory.
That may have been a mistake. The host withheld much of five runs in six, and more from 0.5 than from 0.4. We have only each run's total, and kept no logs, so **withheld CPU is the likely cause of the failed requests, but that is not shown**.

| What | 0.4 | 0.5 |
|---|---|---|
| Withheld | 812, 486, 2.9 | 1,077, 908, 891 |
| Main job: failed | 127,091, 0, 0 | 0, 0, 16,268 |
| Server CPU a request, µs | 250, 170, 155 | 172, 170, 149 |
| Client and generator, µs | 139, 74, 73 | 59, 61, 58 |
| p99 of balances, ms | 15,827, 6.1, 4.4 | 9.6, 8.4, 4.6 |
| p99 of lists | 15,827, 6.5, 4.8 | 9.8, 8.6, 4.7 |
| p99 of posts | 15,827, 64.5, 60.2 | 69.9, 67.1, 59.6 |
| Worst wait: kill | 489, 449, 438 | 1,342, 352, 245 |
| Pause | 439, 475, 423 | 448, 298, 15,087 |
| Stalled disk | 442, 482, 392 | 244, 290, 1,348 |
| Region killed | 561, 519, 686 | 375, 362, 10,960 |
| Busy cores: % busy | 79, 56, 52 | 60, 58, 51 |
| Failed | 314,445, 0, 0 | 0, 0, 0 |
| Worst wait, s: pause | 4.32, 0.72, 0.47 | 0.28, 0.31, 0.29 |
| Its end | 5.42, 0.29, 0.20 | 0.12, 0.13, 0.17 |
| Region cut off | 6.33, 1.52, 1.83 | 0.71, 0.63, 0.66 |
| Its return | 7.06, 1.86, 0.58 | 0.99, 0.51, 0.52 |
| Seconds until 99% of leases were home | Over 16, over 16, 10 | 7, 7, 7 |
| Slow node: p99 of balances before, ms | 6, 8, 5 | 28, 17, 22 |
| While it was slow | 129, 136, 127 | 8, 16, 47 |
| p99 of posts before | 47, 53, 48 | 88, 69, 88 |
| While it was slow | 209, 207, 201 | 69, 85, 124 |
| Worst wait while it was slow | 347, 484, 386 | 106, 123, 192 |
| Ranges: idle node, cores | 0.071, 0.093, 0.061 | 0.075, 0.080, 0.106 |
| With a tenth of the ranges | 0.081, 0.055, 0.044 | 0.060, 0.052, 0.044 |
| Renewal, µs | -43, 163, 71 | 62, 119, 262 |
| Cut | 765, 630, 681 | -666, -428, -664 |
| Return | 1,102, 342, 1,553 | -922, -995, 565 |
| Takeover | 983, -286, 1,763 | -1,116, -1,423, -1,576 |

The slow node was one of nine, with 12,000 ranges and 15,000 requests a second for its region. For a minute it was stopped for 40% of the time, 5 to 150 ms at once, and the last 50 s count. No request failed. In 0.4 it kept its 1,300 leases, and in 0.5 it had none after 10 s.
0.5's p99s before the node slowed were worse in all three pairs. Its runs also had more withheld, so this needs a quiet run.

The costs of ranges are differences between phases, and the negative ones show that the host spoiled them. Only 0.4's third run means anything. Both releases were measured by 0.5's tool.

## A quiet host

There was time to repeat only 0.5, so these runs did not alternate with 0.4's. The main job had 26 cores, and `ranges cost` two others. No request failed.

| What | 0.5 |
|---|---|
| Withheld | 1.7, 3.0, 2.3 |
| Server CPU a request, µs | 147, 135, 146 |
| Client and generator, µs | 57, 52, 57 |
| p99 of balances, ms | 3.8, 3.5, 3.7 |
| p99 of lists | 4.1, 3.6, 4.0 |
| p99 of posts | 59.0, 57.8, 59.0 |
| Worst wait: kill | 248, 236, 225 |
| Pause | 234, 248, 238 |
| Stalled disk | 233, 215, 237 |
| Region killed | 343, 348, 416 |
| Idle node, cores | 0.059, 0.048, 0.052 |
| With a tenth of the ranges | 0.047, 0.039, 0.040 |
| Renewal, µs | 54, 37, 53 |
| Cut | 117, 23, 102 |
| Return | 987, 501, 943 |
| Takeover | 592, 471, 330 |

An idle node cost more than the 0.032 to 0.037 core [measured on another machine](rows.md#results). About four fifths of it remains with a tenth of the ranges, so fewer or cheaper renewals cannot meet the target here.

## Have posts become dearer?

Runs on full machines had put a post at 84 to 157 µs and one in a batch at 87 to 97, against the earlier build's 73 to 81 and 25 to 32. We suspected effective dates, which 9773b577 does not have.
The three builds ran at the same time, each with its own driver and five servers on three cores of their own. `test/bench/batches -accounts 2900` ran beside them, against 0.5 on three more cores with `--rtt 0`. Under 0.1 s was withheld from each round, though the first was dearer for every build.

| Server CPU, µs | 0.4 | 9773b577 | 0.5 |
|---|---|---|---|
| Balance | 12.4, 8.6, 7.4 | 11.8, 9.4, 9.2 | 12.6, 9.7, 11.4 |
| Post | 201, 130, 108 | 177, 82, 102 | 167, 86, 95 |
| Post, in batches of 500 for one account | 80.2, 52.1, 50.5 | 40.7, 28.7, 30.9 | 44.1, 31.4, 34.4 |
| Transfer | 840, 827, 757 | 1,500, 782, 656 | 588, 538, 504 |
| Transfer to a hot account | 666, 718, 688 | 771, 927, 816 | 491, 666, 533 |
| `batches`: post | | | 121, 82, 96 |
| Post, in batches of 2,000 across accounts | | | 113, 68, 66 |
| Transfer | | | 694, 525, 587 |
| Transfer, in such batches | | | 655, 529, 526 |

**A single post is no dearer.** A post in a batch for one account is 8 to 11% dearer in all three rounds, and a balance 3 to 25%. We did not profile either. The high figure for batches was that of posts across accounts, which cost at least twice as much as posts to one.

Capacity with full stores, and one account's highest rate, were not measured with bfd01734.

## The earlier build

In this section 0.5 is f1058f38. Both releases were built with `go build -o lk ./cmd/leasekeeper`. They ran in turn, three times each, on 32-core AMD EPYC virtual machines. Cells list every run in order.
Scripts outside the repository drove the commands below. No answer was wrong, and no request failed unless the text says so. *Withheld* is the CPU time, in seconds, that the machine waited for its host.

### The main job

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

### Full stores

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

### Single calls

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

### Busy cores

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
