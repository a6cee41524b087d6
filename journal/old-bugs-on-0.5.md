# The old bugs, tried again on 0.5

Testers of 0.1 to 0.3 left 253 programs, each of which starts real nodes and shows one bug or checks one promise. They use only what users and operators have, and are not in this repository.
They had not been run since fenced commits, merges, payments, retention, residency, account names and encryption were built. One, a region's return on two cores, is measured separately. This entry covers the other 252.

**No regression was found.** The programs turn on none of the new options, so they show that the old behaviour survived, and say nothing about encrypted nodes, retention or confined regions.

## The runs

Up to twelve programs ran at once on four cores, and up to four of those that measure time. Other work shared the cores during the last run.

| Build | Programs | Result |
|---|---|---|
| c9f56fec | All 252 | 240 passed as written, one of them without reaching its trigger. That one and eight others were out of date, and passed once adapted. Four failed on crowded cores, and passed with more room. |
| 8fc45a52 | 93, on the ledger, backups, forks, recovery and elections | 92 passed. One failed in its set-up, and then passed eight times. |
| e98ade3e | 178, mostly the short ones | All passed, but nine needed a second run after timing out on crowded cores, and the one on a dead driver's locks failed one run in three. Time ran out for the other 74, of which most measure time or memory. |

## Programs that were out of date

| What it tests | Why it no longer applied | How it was adapted |
|---|---|---|
| Crashed clusters and backups of 0.1 to 0.3 open whole | Those need `--migrate`, and their clients are unsupported. | It migrates, checks with 0.4's client, and tries 0.4's data too. |
| A statement by date, after 0.2 stored an entry with a future time | 0.2's data needs `--migrate`. | It migrates. |
| Lost keys before finalizing, a crash while finalizing, and a retry in a mixed cluster (three) | They rolled from 0.2. | They roll from 0.4. |
| Forks under `--trust-disk`: a recovery after one, a disk with no room for saved copies, and dropping the flag (three) | The flag now confirms only after a minute, and they waited 30 s. The last took that for "no fork" and passed. | They wait two minutes, and the last must see its fork. |
| Reads from two frozen machines | Its JSON calls send no clock, and 4 of 32 answers were stale. That is the known issue `two-frozen-machines`. | With `Leasekeeper-Clock`, none of 32 was stale. |

Three more run 0.2's `backup` and `status --check` against a new cluster. They pass with 0.2's program and with 0.4's.
At least three others pass because a promise was narrowed in an earlier release: that a large delete comes as a span, the commit time of a commuting part, and repeating a lost capture after its hold has expired.

## Failures of timing

| What it tests | Failure | Control |
|---|---|---|
| A dead driver's locks go within 1.3 s, with regions 100 to 200 ms apart | Once in five runs, with up to 1.35 s. The usual wait is 1.2 s. | 0.4 failed both of its runs, with 1.4 s. This is the known issue `idle-drivers-locks`. |
| Reads stay under 50 ms at p99 beside a throttled node | 96 ms, though its leases had left within 3 s. | Side by side, 0.4 had 57 ms and this build 65. Alone, this build had 2. |
| Swapped addresses, an unreachable new node, and `placement set --wait` | `status --check` did not pass in 60 or 90 s, or a put failed. | Side by side with 0.4, among 24 busy loops and up to 17 other clusters, both builds passed four times each. |

## What was not explained

- **Leases stayed away from home on starved clusters.** Once 26 of 123 were away when a wait of 90 s ended, and once one of two after 60 s. On another starved cluster 68 of 123 ranges had no lease when the wait ended. No crowding that we made on purpose brought any of it back, so there is no control. A lease goes only to a node that is fit, which would explain the first two.
- **`--trust-disk` once left a range waiting for over two minutes**, on starved cores. Its minute starts again whenever the wait has a break, which is the likely cause.
- **One set-up expected a key to be absent after a disk was rolled back and confirmed, and got another result.** The program did not print which. It now does, and nine more runs passed.
