# More threads than cores

## The problem

On two-core machines the p99 of reads was tens of milliseconds with CPU to spare. Go gives a busy goroutine 10 ms, and polls
the network only every 10 ms while no thread is idle. The applier and a compaction are enough to hold both threads.

## Options

Go has no priorities, but the kernel runs a thread that has just woken ahead of a busy one. Profile `day`, one run each, on
a machine that other work shared. The p99 is of balances, in the two regions with more than one node, or in all three.

| Nodes | Requests a second | Threads | p99 | Cores a node |
|---|---|---|---|---|
| Nine, on one core each | 24,000 | 1 | 84 to 108 ms | 0.52 to 0.58 |
| | | 4 | 10 to 14 ms | 0.57 to 0.65 |
| Five, on two cores each | 30,000 | 2 | 10 to 11 ms | 0.82 to 0.91 |
| | | 4 | 6 to 7 ms | 0.80 to 0.96 |
| | | 8 | 7 to 9 ms | 0.82 to 1.08 |
| | 90,000 | 2 | 126 to 133 ms | 1.36 to 1.60 |
| | | 6 | 25 to 32 ms | 1.45 to 1.67 |

A node now runs at least four, unless `GOMAXPROCS` or a CPU quota says otherwise. Under a quota more threads would use it
up sooner, and then all would stop.

## What it cost

The loop now wakes on time on a saturated node, so its lateness no longer shows an overload. That had been the only signal
for refusing requests: see [recovering from an overload](recovering-from-overload.md).
