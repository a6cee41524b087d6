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

## Collecting ten times less often lost

On two-core machines at 4,444 requests a second a node, marking took about 100 ms in
every 1.2 s. The guess was that this set the p99 of reads, so f7d3b17 left room for 20 s of
allocation, up to 1 GiB. Nine virtual machines, 12,000 ranges, profile `day`, 25 s after
25 s of warm-up, one run each:

| | Room for 20 s | At most 96 MiB |
|---|---|---|
| Cores a node | 0.75 to 1.11 | 0.78 to 1.04 |
| Resident | 0.8 to 1.3 GB | 0.25 to 0.3 GB |
| Balance p99, by region | 343, 233, 56 ms | 96, 178, 64 ms |

It saved nothing, probably because these machines pay dearly for each page that they touch
for the first time, and it was taken out again.

## Four seconds

Collection was 7.6% of a node's CPU at 2,800 requests a second. Room for 4 s of allocation made it 3.2%, for
64 MiB more. Allocations are still counted every 2 s, so a new load gets its room as soon as before, and the limit of `--gc-headroom` is the same.
[The profile](cpu-profile.md) has the method. It has not been tried on separate machines.

## Less headroom

`TestOverload` once saw a flooded node peak at 653 MiB, where it allows 648. The first guess was the extra room that a failover lends, but a flood with no failover had just reached 631.
The collector's trace showed a live heap of 90 to 150 MB, and heap goals of up to 370 MB. So most of a flooded node's heap was garbage that `--gc-headroom` allowed.

Six copies of the test's two floods by gRPC then ran at once on one 32-core machine, three for each default, with `-capacity 9537`. They slowed each other, so only the comparison counts.

| Headroom | The largest node, in MiB | Share of capacity answered | Floods with no fault that lost leases |
|---|---|---|---|
| 256 MiB | 540, 550, 558, 560, 607, 615 | 53 to 82% | Two of three |
| 160 MiB, which was chosen | 425, 430, 436, 443, 443, 459 | 59 to 79% | None of three |

The limit applies only to a node that allocates over 40 MiB a second, which now collects more often. What that costs a saturated node was not measured, and the figures in the manual were taken with 256 MiB.
