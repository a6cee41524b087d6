# A region's return on two cores, with a control

**The four rules about lateness that were [deleted](campaign-window.md#seven-rules-on-trial) stay deleted.** With them or without, the case fails on two cores in every run, and the only collapse was with them. This page also says what keeps a range's costs from their targets.

## The question

After the deletions the case failed three times of three, once by collapse, on shared cores and with no control.
It has 18 nodes, 23,976 ranges and 1,800 requests a second. East is cut off for 20 s, and its return is watched for 45 s. To pass, 95% of the ranges must have a lease in every sample, and no request may fail or wait over 3 s.

The control is c9f56fec with 1f4fda6f reverted. Each run had a new cluster on the same two cores, with the load on two others. The rest of the machine was full. In the last eight runs other programs took at most 3% of the two cores, and the first seven did not measure that.

| Run | Build | Busy before, % | Cut: worst wait, s | Return: fewest leased, % | Worst wait, s | Home after, s | Failed |
|---|---|---|---|---|---|---|---|
| 1 | c9f56fec | 92 | 1.9 | 88 | 9.1 | 29 | 0 |
| 3 | | 88 | 1.3 | 51 | 1.6 | 10 | 0 |
| 5 | | 85 | 1.4 | 24 | 4.0 | 11 | 0 |
| 7 | | 87 | 1.0 | 79 | 1.6 | 9 | 0 |
| 8, under `perf` | | 88 | 1.4 | 54 | 5.4 | 15 | 0 |
| 10 | | 89 | 2.0 | 50 | 2.5 | 12 | 0 |
| 13 | | 91 | 2.1 | 72 | 2.2 | 10 | 0 |
| 2 | Control | 93 | 5.9 | 80 | 2.2 | 26 | 0 |
| 4 | | 89 | 1.6 | 91 | 1.2 | 16 | 0 |
| 6 | | 87 | 1.0 | 57 | 3.5 | 14 | 0 |
| 9 | | 90 | 1.8 | 70 | 3.4 | 19 | 0 |
| 11 | | 87 | 1.2 | 35 | 10.3 | Over 45 | **18,031** |
| 12 | | 92 | 1.7 | 32 | 8.8 | Over 45 | 0 |
| 14 | | 87 | 1.6 | 89 | 1.7 | 13 | 0 |
| 15 | a90a96e2 | 85 | 1.4 | 62 | 5.1 | 39 | 0 |

No answer was wrong. The medians without and with the rules are 54 and 70% leased, waits of 2.5 and 3.4 s, and 11 and 19 s to go home. So the rules may soften the first dip, but seven runs that scatter so widely cannot show it.
They do slow the way home, and both runs in which the leases never got there were the control's.

**On four cores, which the load also used, a90a96e2 passed four runs of five.** The fewest leased were just under 95, and then 99, 96, 100 and 100%. The worst waits were 0.6 to 0.7 s, the leases were home in 4 to 5 s, and no request failed.

## Why it fails

The deepest dip is nearly always the first sample after the return, and most of it has gone a second later. That is too quick for elections, so these are probably promises that lapse and resume.
Each node has a ninth of a core, and 7 to 15% of that is free. With east away, two thirds of the ranges need all three of their other voters, so one late node stops a sixth of all ranges.

The profile of run 8 has no part whose removal would make room. These are percentages of the samples, and some rows overlap.

| Of | Before the return | Its first 0.6 s | Until 1.5 s | Until 5 s |
|---|---|---|---|---|
| The loops | 20 | 25 | 39 | 39 |
| Their passes over replicas for peers' changes | 1 | 2 | 6 | 1 |
| System calls | 21 | 16 | 13 | 17 |
| Reading frames outside the driver | 2 | 12 | 4 | 2 |
| The lab's release of what it held during the cut | 0 | 6 | 0 | 0 |
| The allocator's sweep | 5 | 0 | 2 | 0 |

The sweep is a small waste that was left. After 10 s with no lease, each replica of a node that is cut off asks for 16 descriptors where one would do, and the node answers from its own replicas. That took about 0.2 s of CPU in all.

**One cluster for many returns was a mistake.** It was to give four times the samples, with the rules switched while the nodes ran. The first return, without the rules, kept 68%. The second, with them, failed 1,438 requests.
The third began before the leases were home, with smaller batches for catching up, and failed 28,835. Each return inherits the last one's state, so those compare nothing. They do show that a second cut, on cores that are still full, ends in collapse.

## What stands in the way of the costs

`test/bench/ranges cost` ran on two cores that also ran the load above. Its figures are for whole processes, and it is too noisy to compare builds.

| | c9f56fec | eff2c9e1 | Target |
|---|---|---|---|
| Renewal, µs | 65, 1 | 39, 37, and 59 while profiled | 18 |
| Takeover, µs | -221, 665 | 570, 533, and 737 | 26 |
| Return, µs | -130, 1,494 | 1,072, 430, and 713 | 80 |
| Idle node, cores | 0.042, 0.036 | 0.040, 0.040, and 0.044 | 0.035 |
| The same with a tenth of the ranges | 0.027, 0.035 | 0.031, 0.032, and 0.030 | |

The takeovers are far above the 83 to 155 µs that [`perf` found in the loops](what-a-takeover-costs.md), and that gap was not traced. The shares below are from the profiled run. None offered a gain that was both small and sure, so the code is unchanged.

| Cost | The profile | What the target would take |
|---|---|---|
| Idle | Go's scheduler 24%, the loop 24%, the driver's polling and reading 16%, the data directory's pulse 4%, the collector 4%. Retention had no sample, and [its polling was not the cause](retention.md#how-nodes-learn-the-policies) | Three quarters is there with a tenth of the ranges. Fewer ticks and frames would cut it, and would slow an idle node's failover |
| Renewal | Of the CPU that more ranges add, the loops are a third, the scheduler a quarter and the collector a tenth | The loops alone meet it, at about 12 µs. The rest is wake-ups and sockets, so a cohort would have to renew with one entry, or leases last longer |
| Takeover | Eighteen messages and about 40 visits to replicas, with a floor of 25 to 60 µs | One election for many ranges, which is a new protocol |
| Return | Of its extra CPU, the loops are 63%. Within that, taking messages is 31, the keeper 8 and sending frames 5. Reading the log back is 2 | `BenchmarkRegion/return` counts 76 messages and 10 reviews for each lease, with the renewals of its 6 s, and 281 µs. The target leaves 1 µs for a message, which is less than fetching a cold replica takes. So catching up and moving would both have to go by cohort |
