# What 0.5 measured against 0.4

0.4 is 1a558e35. 0.5 is e98ade3e in the first section, 4ebd0ecd in the second, and bfd01734 in the next three. Cells list every run in order, and no answer was wrong. The machines, and the commands of the main job, the single calls and the busy cores, are those of [the earlier build](#the-earlier-build).
*Withheld* is the CPU time, in seconds, that the whole machine waited for its host. A run of three minutes has about 6,000 to use.

## The release

The builds alternated, with no warm-up run, and each of the four parts had a new machine with 32 cores. Only small fixes followed e98ade3e. A planned move, and the costs of a range's renewal, takeover and return, were not measured again.

### Ten trials of each failure

The cluster and its load were those of [the main job](#the-main-job), on an ext4 disk, and nothing else ran. After the steady load of 20 s came further loads of 6 + 59 s, each with a new seed.
In each, the node that was using the most CPU was killed at 2 s, paused at 14 s and had its disk stalled at 26 s, and east was killed at 38 s. Each fault lasted 5 s.
So the faults followed each other more closely than before, on stores that had grown more. To save time 0.4 had six trials and 0.5 ten, which favours 0.4's worst. No request failed.

Cells give the worst wait in the fault and then from its end, in ms. Semicolons part the three runs.

| What | 0.4 | 0.5 |
|---|---|---|
| Withheld | 4.5; 1.0; 1.8 | 3.2; 15.3; 3.2 |
| Kill | 447/106, 428/104; 449/98, 425/95; 448/106, 482/124 | 215/105, 199/93, 206/107, 243/123; 214/105, 198/110, 187/99; 250/106, 229/108, 188/125 |
| Pause | 478/128, 458/247; 457/135, 389/98; 442/145, 691/257 | 413/102, 259/110, 241/93, 256/105; 302/121, 618/95, 288/142; 301/143, 251/119, 257/101 |
| Stalled disk | 417/95, 404/102; 406/100, 405/104; 425/133, 421/101 | 232/74, 232/99, 210/87, 310/100; 218/137, 223/202, 216/114; 219/102, 223/93, 248/110 |
| Region killed | 647/199, 644/247; 597/184, 601/201; 638/201, 588/195 | 288/202, 295/182, 313/130, 295/198; 278/182, 296/174, 281/246; 283/192, 289/200, 325/453 |
| No fault: server CPU a request, µs | 175.8; 149.2; 146.5 | 152.5; 134.2; 139.8 |
| Client and generator, µs | 66.5; 62.4; 62.2 | 58.5; 52.5; 54.1 |
| Worst wait | 102; 145; 74 | 75; 69; 125 |
| p99 of balances | 6.9; 5.1; 4.1 | 4.4; 3.5; 3.7 |
| p99 of lists | 7.9; 5.4; 4.5 | 4.7; 3.8; 4.0 |
| p99 of posts | 63.9; 62.0; 59.6 | 59.6; 57.8; 58.4 |

**By the worst of ten, all four failures miss their targets** of 230 ms for a node and 350 for a region. Eight kills, six stalled disks, nine regions and no pause came under those figures. The client's CPU misses its target of 34 µs.
The pauses of 413 and 618 ms are unexplained, and no logs were kept. The longer came in the run with the most withheld. Each pause came 7 s after a killed node was started, and both long ones hit that same node, as did four of the other eight.
The median pause is also longer than the 234 to 248 ms of [an earlier build](#a-quiet-host), which had a new load for each fault. We do not know whether the build or the method is the cause.

### Against the first version

c60d718 and 0.5 had the same cluster and rate without TLS, each with its own client. A steady load of 12 s was followed by one of 15 s with one kill. The host was busy.

| What | c60d718 | 0.5 |
|---|---|---|
| Withheld, of about 1,700 | 129, 393, 201 | 196, 135, 85 |
| Server CPU a request, µs | 341, 299, 333 | 161, 160, 146 |
| Client and generator, µs | 68, 70, 71 | 60, 66, 57 |
| p99 of balances, ms | 73, 183, 76 | 12.7, 75.7, 5.2 |
| p99 of posts | 124, 226, 126 | 72, 120, 59 |
| Worst wait for a kill | 6,724, 15,119, 6,772 | 251, 231, 239 |
| Failed | 0, 1,265, 0 | 0, 0, 0 |

### Calls, without the last leg

The first rows use [the comparison with peers](peers.md#method), with PostgreSQL 15.18 from Debian running at the same time as 0.5, on other cores and the same disk.
Beside them `test/bench/transfers -callers 2048` and `test/bench/batches -accounts 2900` ran against five nodes on four more cores, with `--rtt 0` and files in memory. `transfers` was built with each release's own client. `batches` checks for errors, and the other two check every balance.

| Server CPU, µs | 0.4 | 0.5 | PostgreSQL |
|---|---|---|---|
| Withheld | 0.4, 0.6, 0.2 | 22.6, 4.4, 2.0 | |
| Balance | 11.3, 7.9, 8.2 | 9.0, 10.0, 12.8 | |
| Post | 151, 102, 104 | 89, 81, 84 | 269, 323, 329 |
| Post, in batches of 500 for one account | 43.7, 38.7, 41.6 | 25.8, 35.2, 29.4 | 19.1, 21.4, 22.9 |
| Transfer | 648, 640, 659 | 554, 455, 498 | 346, 436, 395 |
| Transfer, in batches of 1,000 | | | 92, 84, 79 |
| `transfers`: a transfer | 947, 569, 544 | 340, 417, 401 | |
| A hold and its capture, with a fee | 1,791, 1,700, 1,588 | 1,017, 865, 785 | |
| `batches`, of 2,000 across accounts: a post | | 53, 55, 56 | |
| A transfer | | 522, 429, 403 | |

A transfer is cheaper in `transfers`, which has twice the callers and no disk. The manual gives the dearer figure, because PostgreSQL had the same work.

One account was measured with `transfers -callers 5000 -data 100` and `batches -hot 50000`, on five nodes with 120 ranges, the default round trips and a disk.
0.5's transfers had the machine for 60 s. Its captures and its posts then ran at once for 60 s, on 16 cores each and one disk. 0.4's transfers and captures ran like that too, for 15 s.

| One account | 0.4 | 0.5 |
|---|---|---|
| Transfers a second | 7,231, 7,500, 7,200 | 12,135, 13,315, 11,818 |
| Their worst wait, s | 10.5, 11.1, 13.0 | 1.2, 0.9, 1.3 |
| Holds with captures, a second | A call timed out in every run | 4,725, 5,028, 5,223 |
| Their worst wait, s | | 3.9, 2.3, 2.7 |
| Thousands of posts a second: the mean of the reports, which come every 5 s or more | | 30, 33, 33 |
| The worst report | | 8.3, 7.3, 9.0 |
| Their worst wait, s | | 8.8, 10.6, 9.7 |

The build with [the last leg](the-last-leg.md#before-and-after) took 20,100 to 22,100 transfers and 7,700 to 8,300 captures a second, but for only 10 s. The two causes were not told apart.

The posts were then repeated with all 32 cores and the disk to themselves, at the end of each run of the next part, whose host was busy. Each account added up afterwards.

| Posts to one account | 0.5 |
|---|---|
| Withheld in the whole run | 739, 708, 42 |
| Thousands a second, the mean of the reports | 30, 15, 37 |
| The first report | 44, 47, 45 |
| The worst report | 11.9, 1.4, 13.8 |
| Worst wait, s | 7.1, 15.5, 5.2 |
| Most entries in the group | 450,000, 362,000, 437,000 |

**All six runs are under the [41,000 to 49,000 of an earlier build](batches.md#archiving), and their waits are longer.** That build's runs had a write buffer of 512 MiB, and these had the lab's settings. The builds did not run side by side, so a loss is neither shown nor ruled out.
A slow report lasts longer than a quick one, so the means flatter the rate a little.

### Busy cores, a slow node and an idle one

[Busy cores](#busy-cores) ran alone. Then a node was [slow](#a-busy-host) for 36 s, of which the last 26 count, in a cluster on 12 cores. Beside that, nine idle nodes with 12,000 ranges had four cores, and their CPU was read for 20 s after a rest of 25. All had their files in memory.

| What | 0.4 | 0.5 |
|---|---|---|
| Withheld, of 7,500 to 10,500 | 25, 46, 802 | 739, 708, 42 |
| Busy cores: % busy | 51, 67, 81 | 48, 45, 56 |
| Failed | 0, 0, 372,169 | 0, 0, 0 |
| Requests that waited over 1 s | 29, 4,217, 969,002 | 0, 0, 0 |
| Worst wait, s: pause | 0.46, 0.77, 1.52 | 0.42, 0.35, 0.39 |
| Its end | 0.17, 0.38, 5.08 | 0.22, 0.23, 0.32 |
| Region cut off | 1.05, 1.64, 6.55 | 0.61, 0.56, 0.50 |
| Its return | 0.56, 2.06, 6.84 | 0.41, 0.41, 0.43 |
| Seconds until 99% of leases were home | 9, over 16, over 16 | 9, 8, 6 |
| Slow node: p99 of balances before, ms | 5, 4, 29 | 31, 3, 4 |
| While it was slow | 127, 126, 132 | 10, 4, 4 |
| p99 of posts before | 45, 46, 94 | 80, 42, 43 |
| While it was slow | 207, 231, 233 | 71, 66, 68 |
| Worst wait while it was slow | 452, 400, 342 | 116, 80, 109 |
| Idle node, cores | 0.062, 0.064, 0.078 | 0.058, 0.039, 0.053 |

We have only each run's total of withheld CPU, and not the phase that it fell in.

**Full stores gave no figure.** To save time each release's stores were filled once, and copied for each run. In all six runs, of both releases, the script was stopped at 105 s without having reported a rate. The cause was not found, and the copying had not been rehearsed. The manual keeps [the figures of 4ebd0ecd](#capacity).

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

## Figures that left the manual

These were in the manual before the release's own figures replaced them. The transfers of 292 to 345 µs, and the rates of transfers and captures to one account, are from a build that had the last leg.

### Costs of earlier builds

These come from earlier builds of 0.5, and are summed over all nodes. Calls saturated five nodes on three or four cores of a quiet machine, with no TLS or delay. Ranges were measured on nine idle nodes, on busy machines.

| CPU, in µs | 0.4 | 0.5 | Target |
|---|---|---|---|
| [A post](#have-posts-become-dearer) | 201, 130, 108 | 167, 86, 95 | 80, **missed** |
| A post in a batch for one account | 80, 52, 51 | 44, 31, 34 | 25, **missed** |
| [A post in a batch across accounts](the-last-leg.md#before-and-after) | | 72, 83, 72 | 25, **missed** |
| A transfer, where 0.4 ran separately and with another driver | 840, 827, 757 | 292, 329, 300 | 200, **missed** |
| A transfer in a batch | | 336, 345, 343 | 50, **missed** |
| [Renewing one range's lease](what-a-takeover-costs.md#the-figures), as a median | 89 | 30 | 18, **missed** |
| Taking it over from a killed node, in the stores' loops alone | 476, 387 | 138, 155, 83 | 26, **missed** |
| Returning it to its region, likewise | 1,142 | 353, 347 | 80, **missed** |
| An idle node with 6,667 replicas, in cores | 0.063 | 0.053 | 0.035, **missed** |

### Other runs

The figures below come from the build that each link describes, and many are those of 0.3. In three pairs without TLS, the project's first version took 353 to 365 µs a request against 0.3's 145 to 153, and waited 6.4 to 7.2 s for a killed node against 0.38 to 0.46 s.

These runs used such machines too, but some were busy with other work. Each link gives the method and every run, and [test/bench](../test/bench/README.md) has the benchmarks.

| What | Measured | Target |
|---|---|---|
| [The shares of transactions and of the feed's history](prefetching.md#what-is-left) in a request's CPU | Under 0.4%, and 1.2 to 1.9% | 3% each |
| [Server CPU for a `marketplace` request](#busy-cores), at 10,000 a second on five nodes | 638 to 678 µs | |
| [The worst wait in a planned move within a region](moves-that-keep-serving.md#what-it-gained), at 8,000 requests a second on four shared cores | 18 to 31 ms for reads, and 76 to 109 ms for posts. At 40,000 a second it was up to 162 ms. | 20 ms more than usual, and 120 ms, **missed** at 40,000 |
| A minute with no fault, on nine settled nodes | No lease moved, and the worst wait was 207 to 302 ms. | One move a second, and 200 ms, **missed** for the wait |
| Packets to peers, from each of 15 nodes | 2,310 a second, which is 0.59 of 0.2's | 0.5, **missed** |
| A saturated node with eight cores | 107,000 to 113,000 requests a second | No fewer than 0.2's |
| [A flood of three times capacity](flood-waste.md#results), from 120 clients | Full throughput, no lease lost, and no steady request failed, but stalls of up to 1.5 s afterwards | Normal 3 s afterwards, **missed** |
| [A cold start on few cores](starved-cold-starts.md) | 111 nodes on 12 cores settled in 71 s, but 300 on 32 had not after 140 s | Two minutes for the 300, **missed** |
| [10,000 clients](prefetching.md#10000-clients), at 20,000 requests a second on nine nodes | Two runs answered every timed request, and a new client within 122 ms, but their generators ended with an error. A third, on a busier host, failed 71% of its requests. | None failed, and 300 ms, **missed** |
| [One merchant at 25,000 requests a second](archive-and-tails.md) | 1.04 cores | One core, **missed** |
| That merchant's p99 for balances, lists and posts | 5.4, 7.4 and 176 ms | 5, 10 and 60 ms, **missed** for balances and posts |
| [The nodes' CPU for a balance in a batch](batches.md#a-batch-is-its-calls), through gRPC and JSON | 2.0 to 2.2 and 2.8 to 3.2 times the Go client's | 3 times |
| [One account for a minute](batches.md#archiving), with 100 bytes of data in each post | 41,000 to 49,000 posts a second, with up to 461,000 entries in its key group and waits of up to 4.1 s | 50,000, **missed** |
| [Finding a payment](payments.md#times) by its ID and by its reference, and reversing it, on five idle nodes | Medians of 2, 34 and 68 ms | |
| [Transfers to one account](the-last-leg.md#before-and-after), and holds with their captures, for 10 s on 32 quiet cores | 20,100 to 22,100 and 7,700 to 8,300 a second | 20,000 for a minute, **missed** for captures |
| The median transfer from east to east, central and west | 76, 137 and 256 ms | 75, 135 and 255 ms, **missed** |
| [One fee account in 2,500 transfers a second](archive-and-tails.md#a-fee-accounts-transfers) | A p99 of 217 ms, with none failed | |
| [Requests for each server core](sizing-pings.md#requests-for-each-server-core), with no delay between nodes | 18,100 through the Go client, and 6,100 through the ledger's gRPC service or etcd's client | |
| The same against etcd 3.7, which was not pushed to its limit | 5.8 times with our client, and 1.9 with etcd's, though the true ratios may be lower | 8 and 3 times, **missed** |

### Backups, feeds and repair

These were measured with five to nine nodes on one such machine. The figures for a full cluster are projections, and have not been run.

| What | Measured | For a full cluster |
|---|---|---|
| [A restore](restore-speed.md) | 3.0 GB took 35 to 38 s, on a RAM disk. | 7.7 TB would take about 1.5 hours, with eight shards. Two hours needs disks that write 150 MB/s. |
| [A continuous backup](continuous-backup.md#measurements) | It used 0.3 core for 11,000 `night` requests a second. Killing everything lost the last 5.0 to 7.7 s of writes, in 20 runs. | Use eight shards or more. |
| [The feed](change-feed.md#measured) | With nine nodes and 40,000 requests a second, 99% of changes arrived within 16 ms of their acknowledgement, and marks trailed by at most 5.9 s. A consumer caught up at 230 MB/s. | |
| [Many feeds](shared-feed-reader.md#results) | Starting 48 shards of 8,001 ranges on six cores gave requests worst waits of 332 to 496 ms. Beside 10,000 requests a second, 48 shards or 300 narrow feeds cost six nodes 0.3 to 0.6 core in all. | |
| [A trial balance](books-that-close.md#what-it-costs) | 900,000 accounts in 12,000 ranges took 9 to 14 s, or 10 to 11 s at a date, with six nodes on four shared cores. Closing a period took 6 to 7 s. | Nine million would take about 100 s on those cores, against a target of two minutes. That size has not been timed. |
| [`ledger import` and `reconcile --all`](batches.md#whole-ledger-jobs) | With one entry in each account, both did 8,500 to 13,000 accounts a second on four cores. | Nine million would take under 20 minutes. Accounts of over 256 KiB are reconciled 32 at a time. |
| [Rebuilding a node](rebuild-rate.md#results) under load | It took in 268 to 331 MB/s once steady, and 228 to 239 MB/s over a whole rebuild of 2 GB. No request waited over 217 ms, though one run with a slow disk saw 742 ms. | At the steady rate, 427 GB would take 21 to 27 minutes. The target is 30. |
| [Retention](retention.md#speed-and-size) | Moving 311,850 entries off five nodes took 10 to 12 s, and 78 to 92 µs of their CPU for each. | |

### Machines

| For | Use | Evidence |
|---|---|---|
| Two-core machines | No more than 2,200 requests a second for each node | With [an earlier release](ninety-machines.md#two-core-machines-and-a-thousand-nodes), ninety held that through a kill, with waits of up to 2.5 s. At twice that, 1% of requests failed. |
