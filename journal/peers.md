# Release 0.4 beside TigerBeetle and PostgreSQL

Each system ran five durable replicas on the same three cores. **A transfer costs us 20 times TigerBeetle's CPU, or 73 times its batched cost. Its failover is about as fast as ours.**

Cost cells give the CPU of all five servers in µs, as the median of three runs with the other two in brackets. Then comes the median rate a second. Fault cells list each run's worst wait in ms.

| No delay | leasekeeper 0.4 | TigerBeetle 0.17.9 | PostgreSQL 18 |
|---|---|---|---|
| Post | 164 (146–173); 16,100 | **51** (48–55); 33,100 | 368 (357–379); 6,600 |
| Post, batched | 69 (61–71); 39,600 | As a transfer | 25 (21–26); 103,000 |
| Transfer | 1,090 (937–1,265); 2,700 | **55** (48–56); 33,700 | 509 (486–511); 5,000 |
| Transfer, batched | No such call | **15** (14–17); 164,000 | 99 (91–113); 18,200 |
| Hot account | 863 (796–885); 3,300 | **45** (42–56); 36,700 | 2,475 (2,319–2,526); 540 |
| Hot account, batched | No such call | **14** (14–15); 170,000 | 81 (76–89); 22,200 |
| Balance | 14 (13–15); 72,700 | **13** (13–14); 91,900 | 84 (70–86); 28,000 |
| Balance, batched | No such call | **2.2** (2.1–2.3); 835,000 | 2.5 (2.1–2.5); 1,106,000 |
| Bytes kept by each copy, post / transfer | 145 / 413, and 338 / 2,760 of feed history | 668–755 | 202 / 365 |
| Leader killed | **260, 276, 278, 292, 296, 299** | 326, 330, 331, 350, 358, 666 | 38,000, 50,000 |
| Leader paused | **284, 285, 294, 298, 308, 521** | 333, 335, 344, 506, 618, 705 | 40,000 |
| **Round trips of 30, 45 and 75 ms** | | | |
| Leader killed | 416, 422, 441, 453, 458, 593 | 443, 444, 463 | |
| Leader paused | **397, 397, 405, 410, 414, 414** | 438, 450, 477 | |
| Killed at 4,000 requests/s | 537, 538, 556 | 476, 491, 591 | |
| Median ms: balance / post / transfer | 0.9 / 37 / 77 | 65 / 65 / 66; 33 for a lone caller | **0.5 / 33 / 33** |
| Hot account, transfers/s | 3,400 | **12,500**; 49,400 with 8,192 callers | 29 |
| Server cores at 1,000 requests/s | 1.26 | **0.18** | 0.90 |

## Method

The runs alternated on a busy AMD EPYC virtual machine with one ext4 disk and no TLS. Trust the ratios more than the absolute figures. After every run, all 9,000 balances matched what had been acknowledged.

- A write has a unique ID and 16 bytes of data. A transfer joins two random accounts and checks a floor. The hot account receives every transfer.
- Rates come from about 4 s of 1,024 callers, or of 4 to 128 PostgreSQL connections. The callers had one core, which limited single reads.
- Batches held 500 posts to one account, 1,000 PostgreSQL transfers or reads, or 8,189 TigerBeetle operations.
- Faults came during an open loop of 1,000 requests a second: half balances, a quarter posts and a quarter transfers.
- We had 120 ranges. With delays, the caller and all accounts were in the east. Our nodes make their own delays, which adds to their CPU.
- TigerBeetle's client merges concurrent calls. A post is a transfer from a settlement account. It kept no running balances and under a million transfers, and its next leader was in the east. All three flatter it. Its size includes blocks not yet reused.
- PostgreSQL used stored functions and waited for any two of four standbys. Its faults used version 15 and Patroni, at 100 requests a second. Promotion took 20 s in the one log read; standbys and retries took the rest.

FoundationDB, CockroachDB, TiKV and YugabyteDB had no packaged server, and were not measured.

## Where we lose, and why

1. **Transfers cost 6.6 of our own posts, and twice what PostgreSQL pays.** One node's counters show about six logged writes and 2.8 KB of log for each. TigerBeetle logs one 128-byte record, and each replica executes it against cached accounts. With all accounts in one range, ours still cost 692 µs (688–814). The profile is flat: evaluating steps takes 17%, applying 15%, garbage collection 12% and allocation 12%. Tuning alone is unlikely to close the gap.
2. **A hot account gets a fiftieth of TigerBeetle's batched rate.** TigerBeetle runs transfers in one loop with no locks, so contention is free. In two saturated 60 s runs our worst waits were 4.2 and 5.3 s, against 1.2 s in one run without a hot account.
3. **A transfer at home takes two round trips between regions.** Both peers need one, because both accounts share a log.
4. **Transfers and balances cannot be batched.** Batching cuts the peers' CPU 4 to 5 times for transfers, and 6 to 34 times for balances.
5. **Posts cost 3.2 times TigerBeetle's.** Batched, they cost 4.6 times its cost and 2.8 times PostgreSQL's. We send a general program of conditions and writes. TigerBeetle has one fixed record, with only 28 bytes of user data.
6. **Light load costs seven times TigerBeetle's CPU.** It has one log and one batch in flight for each client.
7. **Failover is no longer a clear lead.** TigerBeetle's backups give up after three usual gaps between messages, which is at least 300 ms. It has no lease to wait out. Our worst waits are transfers: with delays, reads and posts usually waited 320 to 370 ms.

We win on home reads, which take 0.9 ms where TigerBeetle's pass through its log and take at least 33. A fault delayed a third as many of our requests beyond 200 ms. Our stored state is smaller than TigerBeetle's. Neither peer adds write capacity with more machines.
