# Pacing the garbage collector by load

## The problem

An idle node has 200 MB, and a busy one is judged by requests per core. Each collection
marks every replica, so a low `GOGC` should cost a busy node CPU, and a high one costs an
idle node memory.

## Options

| Option | Outcome |
|---|---|
| A soft memory limit with a high `GOGC` | Not tried. A node whose live heap reached the limit, as in a storm or an overload, would spend up to half its CPU collecting |
| `GOGC=100` | Measured below |
| Leave room for 2 s of allocation: at least half the live heap, and beyond that at most `--gc-headroom` | Chosen |

Nine nodes, 12,000 ranges, default round trips, profile `day` at 20,000 requests a second
for 20 s. One run each, side by side on a 32-core AMD EPYC that other work kept full.

| For each node | `GOGC=100` | Paced |
|---|---|---|
| Idle, resident | 94 MB | 87 MB |
| Idle, cores | 0.098 | 0.106 |
| Busy, resident | 175 MB | 181 MB |
| Busy, cores | 1.00 | 1.00 |

The guess that pacing saves CPU is not borne out at 2,200 requests a second a node. It
was kept for higher loads, where it has not been measured. If it gains nothing there
either, it should go. Setting `GOGC` turns it off.
