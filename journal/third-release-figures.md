# The main job on nine nodes, in 0.2 and 0.3

Release 0.2 (9cf46bd) and 0.3 (748e6ec3) ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Each release used its own client.

## Method

Each run makes a cluster with `lab up --nodes 9 --ranges 12000 --tls`, on an ext4 disk. Five loads follow, each of them `workload ledger --rate 40000 --warmup 6s` with the `day` profile and a new seed.

The first load lasts 20 s without a fault, and gives the CPU and the p99s. In the next three, of 18 s each, `lab fault` kills the node that is using the most CPU, pauses it, or stalls its disk.
In the last, of 30 s, it kills the eastern region. Each fault is ended after 5 s, and its worst wait is that of the whole load, so it includes the return.

## Every run

No request failed, and no answer was wrong.

| What | 0.2 | 0.3 |
|---|---|---|
| The worst wait when a node is killed, in ms | 613.4, 489.3, 406.6 | 417.5, 457.2, 443.6 |
| The same when it is paused | 830.2, 442.0, 436.4 | 433.5, 429.0, 418.2 |
| The same when its disk stalls | 490.1, 432.3, 425.6 | 417.6, 447.6, 405.2 |
| The same when a region is killed | 753.2, 803.3, 612.9 | 546.6, 543.5, 593.3 |
| Server CPU for a request, in µs | 236.6, 201.8, 193.7 | 141.0, 151.2, 141.5 |
| CPU of the client and load generator, in µs | 73.4, 66.5, 63.9 | 57.9, 62.0, 57.8 |
| The p99 of balances, in ms | 82.7, 4.6, 4.3 | 4.9, 5.2, 4.6 |
| The p99 of lists, in ms | 87.0, 4.9, 4.5 | 5.2, 5.3, 4.7 |
| The p99 of posts, in ms | 156.4, 59.0, 59.0 | 59.0, 60.2, 59.6 |
| Seconds that the machine's CPUs waited for their host, in all | 889, 7, 1 | 5, 28, 2 |

The host was busy during the first run of 0.2, as the last row shows, so that run overstates the gain. By the medians, 0.3 uses 0.70 of 0.2's server CPU and 0.87 of its client CPU, and the target for each is half.
The waits for one node overlap between the releases, and all **miss** the target of 400 ms. One run of 0.3 narrowly **misses** the p99 budgets of 5 ms for balances and 60 ms for posts.
