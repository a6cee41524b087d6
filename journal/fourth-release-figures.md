# What the fixes of 0.4 cost

Release 0.4 only fixes bugs, and no fix was given up for its cost. These runs compare it with 0.3 (78a21007) on the main job: nine nodes with TLS, 40,000 requests a second, a killed node and then a failed region.
The two programs ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else. No request failed, and no answer was wrong.

| Commit of 0.4 | Server CPU for a request in 0.3 and 0.4, in µs | p99 of posts, in ms | Worst wait for a node, in ms | For a region, in ms |
|---|---|---|---|---|
| Before starved nodes kept their leases | 147 and 156 | 60 and 61 | 472 and 448 | 597 and 617 |
| adab6754 | 153 and 163 | 60 and 61 | 456 and 447 | 642 and 595 |
| 3930e2c9 | 145 and 145 | 60 and 60 | 405 and 438 | 584 and 590 |

Each figure is the median of three runs. In the last row, 0.3 took 169, 145 and 144 µs, and 0.4 took 142, 152 and 145.

The fixes cost about 6% of the servers' CPU by the medians in the first two sets, and under 1% in the last, though no cost was removed in between. So three runs do not resolve a difference of this size. The single runs overlap, since a busy host added up to 30% to one of 0.3's. The p99 of balances rose by 0.3 to 0.7 ms. Failovers did not change by more than the noise.
We did not measure which fixes the CPU went to. The costs that show only under a fault are in each bug's file.
