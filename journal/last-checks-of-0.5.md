# Ten thousand seeds and a steady hour

Both ran on e98ade3e, on a machine that was full of other checks. [The outside record and `verify`](record-of-0.5.md) ran beside them.

## The seeds

Seeds 41000000 to 41009999 lost no write and gave no wrong answer. **Four missed a time limit.**

| Seeds | What happened |
|---|---|
| 41001492, 41004241, 41005282 | A range had [a seal in doubt](forks-and-merges.md#a-confirmation-that-commits-a-seal) after a confirmation, and waited for `recover`, which the simulated operator never runs. Each passes without that rule |
| 41002600 | A system range whose replicas were all being refilled missed its 3 s. The first sound copy was assembled after 2.2 s, and an election was under way at the limit. It was traced no further |

The rule stays, because without it a wrong confirmation deletes an acknowledged write unseen. The simulation was not taught to excuse the wait, so about one fresh seed in 3,000 fails until a seal can be revoked.
Such a replica used to report only that no leader was known. It now says what to do.

## The hour

`test/bench/soak PROGRAM 3000 12 300` kept 3,000 `day` requests a second on six nodes with 1,200 ranges. They shared two cores with their load, had caches of 64 MiB, and kept their data in memory. No request failed, and no answer was wrong.

| Minute | Cores for a node | Resident MB | Heap goal, MB | Goroutines | Files | p99 of balances, ms | Of posts | Worst wait |
|---|---|---|---|---|---|---|---|---|
| 5 | 0.156 | 310 | 109 | 338 | 81 | 5.3 | 57.3 | 130 |
| 10 | 0.151 | 310 | 119 | 337 | 100 | 1155.8 | 1542.4 | 5244 |
| 16 | 0.163 | 314 | 133 | 337 | 104 | 16.2 | 72.0 | 538 |
| 21 | 0.165 | 335 | 167 | 338 | 105 | 9.9 | 74.2 | 432 |
| 26 | 0.160 | 327 | 148 | 337 | 116 | 10.3 | 62.6 | 144 |
| 32 | 0.155 | 358 | 157 | 338 | 115 | 7.3 | 59.0 | 142 |
| 37 | 0.154 | 362 | 213 | 337 | 120 | 9.0 | 62.6 | 355 |
| 42 | 0.159 | 356 | 154 | 338 | 124 | 10.8 | 62.6 | 175 |
| 47 | 0.155 | 373 | 164 | 338 | 131 | 9.6 | 60.2 | 159 |
| 53 | 0.150 | 377 | 185 | 339 | 131 | 7.3 | 60.8 | 144 |
| 58 | 0.150 | 386 | 184 | 339 | 130 | 5.6 | 57.3 | 166 |
| 63 | 0.138 | 397 | 224 | 336 | 145 | 23.9 | 102.0 | 202 |

CPU and goroutines stayed level, and the waits show no trend. **Memory did not stay level:** it grew by 28%, at about 1.6 MB a minute. The stores grew from empty, and so did the number of open tables, but no heap profile was taken, so a leak is not ruled out.

**One spell of half a minute had waits of up to 5.8 s.** All six nodes logged that they were short of CPU, and some leases lapsed. It came in the tenth minute, before the host's withheld CPU was being recorded, and its cause is unknown. Later the host withheld 0.05 of the two cores on average, and 0.5 at most.
The last period overlaps the final reconciliation of the client that ran for the whole hour.
