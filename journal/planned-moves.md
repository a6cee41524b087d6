# Planned moves, and the moves of a settled cluster

Two targets had not been measured on 0.3. A planned move of a lease should cost a request at most 0.15 s, and a settled cluster should move at most one lease each second.

The second is met: 0.3 moved no lease in three settled minutes. The first is **missed**. Reads met it while leases stayed in their region, with a worst wait of 139 ms.
They waited up to 155 ms for a move between regions, and posts waited up to 213 ms during a drain.

## Method

```sh
go build -o lk ./cmd/leasekeeper
go run ./test/bench/moves --binary ./lk --seed 1    # then 2 and 3
```

Release 0.2 (9cf46bd) and 0.3 (748e6ec3) ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Each run had nine new nodes with TLS, 12,000 ranges,
round trips of 30, 75 and 45 ms, and 40,000 `day` requests a second from that release's own client. The client had no delay to any node, so a real caller also pays its way to a holder in another region.
Seeds 1, 2 and 3 put the hottest merchant in central, west and east, and each cell below gives the runs in that order. No request failed, and no answer was wrong.

The five parts follow each other on one cluster. Each has a run of the workload to itself, with the same seed.

| Part | What happens |
|---|---|
| `settled` | The load runs for two minutes, and the third is measured. |
| `within` | `lease transfer` sends the hottest lease to the other replica in its region, and back, five times. |
| `across` | It sends that lease to each of the three replicas in other regions, and back. |
| `drain` | `node drain` empties the holder of that lease. |
| `undrain` | `node undrain` lets the node have leases again, and the next 12 s are measured. |

| Column | Meaning |
|---|---|
| `s` | The seconds between the two readings of the counters |
| `moved`, `balancing` | The rise of `lease_moves_total` and of `lease_balancing_moves_total` on all nodes |
| `taken` | The rise of `lease_acquisitions_total` beyond the moves |
| `refused` | Transfers whose command failed. There were none |
| `gap` | The mean of `lease_handover_seconds`, in ms |
| `read`, `post` | The worst wait of any balance or list, and of any post, in ms |
| `p99`, `lag` | The p99 of posts, and the generator's worst lag, in ms. That lag is part of the waits, and was at most 24 ms |

## A settled cluster

| In the third minute | 0.2 | 0.3 |
|---|---|---|
| Leases moved | 1, 0, 0 | 0, 0, 0 |
| Other acquisitions | 1, 1, 1 | 2, 1, 1 |
| The worst read, in ms | 62, 27, 32 | 35, 29, 23 |
| The worst post, in ms | 210, 256, 192 | 217, **302**, 207 |

Release 0.2 meets the target here too. Its miss, at 43 moves a second, was on 90 machines, and nine nodes with spare CPU say little about that size.

The worst post of a minute without any move took over 0.2 s in all three runs of 0.3, which **misses** the target for a cluster with no fault. Neither those posts nor the other acquisitions were traced.

## Planned moves

Times are in milliseconds. A worst wait is the whole wait of any request in the part, and so includes a post's own commit. The p99 of posts was 61 to 63 ms in the settled minutes.

| Part | Release | Leases moved | Mean gap | Worst read | Worst post |
|---|---|---|---|---|---|
| `within` | 0.2 | 16, 10, 17 | 109, 153, 110 | 116, 165, 122 | 124, 175, 151 |
| | 0.3 | 10, 10, 10 | 77, 108, 79 | 92, 121, 89 | 97, 120, 92 |
| `across` | 0.2 | 6, 6, 6 | 116, 133, 114 | 193, 202, 203 | 194, 205, 211 |
| | 0.3 | 6, 11, 10 | 83, 93, 79 | 138, **155**, 147 | 141, **156**, **160** |
| `drain` | 0.2 | 1,348, 1,322, 1,299 | 112, 158, 114 | 136, 180, 166 | 167, 277, 196 |
| | 0.3 | 1,301, 1,336, 1,338 | 80, 108, 83 | 114, 139, 103 | **180**, **200**, **213** |
| `undrain` | 0.2 | 1,248, 1,464, 1,513 | 110, 155, 111 | 128, 174, 126 | 168, 229, 164 |
| | 0.3 | 1,291, 1,294, 1,290 | 76, 107, 77 | 86, 129, 95 | 120, **172**, 138 |

## What the figures show about the miss

The gap follows the round trip to the nearest other region, which is 30 ms for east and central, and 45 ms for west. Within a region it is 2.4 to 2.8 of those round trips in 0.3, and 3.4 to 3.8 in 0.2.
That agrees with [the round trip that was taken out of a move](election-storms.md#planned-moves). A western post that waits out a gap of 108 ms and then commits in 45 ms is already past 150 ms.

The target can also be read as the time that a move adds. With a usual commit of 30 to 60 ms taken off, the eastern drain's 213 ms is still over it, and so is the read of 155 ms.
However, posts took up to 302 ms in minutes with no move, so these runs cannot show that a move caused the worst post of a drain. No single request was traced.
