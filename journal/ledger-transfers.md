# Transfers, and one fee account at 2,500 a second

## The problem

With 0.2, a payment with a fee took a 74-line saga and a sweeper, and a crash left the books short. Transactions make it atomic. The ledger
must also keep each answer final for good, and let one fee account take part in every payment.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| What a repeat must match | Each leg's amount and data, as for a post | A transfer that shared an ID and one leg with another would pass for one whose other legs were lost, and make money |
| | **A hash of all the legs, in front of each leg's data** | 0.2 shows the hash as data, and still reconciles the account |
| Learning the currencies | Read every account first | A round trip to the farthest region |
| | **Guess from any account that is known, and test the guess in the leg** | The fee account is always known, so a payment is one request |
| A decline | Report the store's refusal | Another copy could commit afterwards |
| | **Read every leg, and then record the decline under the ID** | One more commit. The read keeps a transfer that has lost a leg from being called declined |

A test that runs a second copy before each request of the first found one bug. The legs are not read at one instant, so a transfer that committed between the reads was reported as damage.

## The fee account

`BenchmarkFeeAccount` in `internal/testkit/bank` sends payments of three legs at a fixed rate, among 2,000 payers, 2,000 payees of whom a few get most, and one fee account.
Nine nodes shared eight cores, with the lab's round trips. Each row is one run, and has the changes above it. The store changed in other ways between the third row and the fourth.

| Change | Offered | Result |
|---|---|---|
| None | 2,500 | Requests failed within 20 s. Prepares took 31% of the busiest node's time |
| A busy group sums up its open parts, so a prepare is not compared with each | 2,500 | Prepares took 10%. Requests failed once the account was first archived |
| A leg bounds the round of purging, and does not test it | 2,500 | No gain by itself. The worst wait was 432 ms for 36 s, and then requests failed |
| An overtaking write uses that summary too | 7,000 | 481 a second, and 71,005 of 84,000 failed |
| A driver refuses a transaction at once if one of its groups is busy | 7,000 | 2,956 a second, and 4,175 failed |
| The same | 2,500 | 2,494 a second for 50 s, through archiving. None failed. The median was 101 ms, the p99 253 ms and the worst 372 ms |

The third row was a wrong guess. A purge did have to wait for every open leg, but the cause was that each of its keys was compared with each of those legs. The change stays, since it spares the account a pause.

The last collapse had another cause. The fee account refused prepares, after the other legs had been prepared. Those were aborted, and the transaction was sent again, so the nodes were busy
with work that came to nothing. On cores that other work shared, that began at 2,500 a second too, once waits passed half a second. Refusing before any step is sent costs almost nothing.

No single cost now stands out in a node's profile: evaluating steps takes 23%, and the store's loop 16%.

### That run did not repeat

Three later runs, on a store that had changed again, were worse. So the target is not met steadily.

| Offered | Result |
|---|---|
| 2,500 for 50 s | No wait passed 724 ms for 34 s. Then archiving began, and waits reached 19 s. 2,283 a second, and 8 failed |
| 2,500 for 50 s | The same, from 33 s. 2,341 a second, and none failed |
| 2,000 for 58 s, on the cluster of the run before | Waits reached 15 s from 26 s on, before this account was due to be archived. 1,018 a second, and 42,994 failed |

The causes [were found later](archive-and-tails.md). One suspect was the driver's limit: a single late vote lowers it to 8, and callers' retries may keep some vote late.
With `maxAwaitedIfLate` at 128, a run at 2,500 fell behind just the same (2,271 a second, and 5 failed), and 40 s at 2,000 after it had no wait over 396 ms. One run is too few to change the limit on.
Archiving probably takes the nodes past their capacity, which was under 3,000 a second without it.

## Latency

These are single runs at 100 a second, before the changes above, with the payer and the fee account in east. The target is two commits' round trips and 15 ms.

| Payee | Target | Median | p99 |
|---|---|---|---|
| East | 75 ms | 79 ms | 230 ms |
| Central | 135 ms | 136 ms | 145 ms |
| West | 255 ms | 257 ms | 288 ms |

The first run began just after the cluster had formed. On the later store the medians were 84 and 80 ms for east, 141 ms and 258 ms. So each misses its target, by 1 to 9 ms.

The time is not spent in transactions or in the ledger. Two rounds of three plain posts, sent by the client, take as long. Each phase waits for the slowest
of three commits, and each commit waits for up to three [rounds](rounds.md) of the store's loop. These are medians in ms, at 100 a second, from one run of each but for east.

| | A post | Two rounds of three posts | A transfer among the same accounts | East | Central | West |
|---|---|---|---|---|---|---|
| Rounds of 3 ms, while the machine's other cores were overloaded | 37.1 | 82.6 | 83.8 | 84, 84, 85 | 147 | 266 |
| Rounds of 3 ms | 35.4 | 76.3 | 78.1 | 78, 77 | 138 | 259 |
| A trial with `loop.MinRound` at 1 ms | 32.9 | 70.1 | 69.0 | 72, 72 | 134 | 252 |

Shorter rounds meet all three targets. They cost CPU under load, so they would have to apply only while a node is nearly idle.

## The check

`verify` runs a bank of 16 accounts in each round with traffic. A repeat mends a transfer that is half posted, so the books alone would hide that. The judge therefore looks for locks before it repeats anything, and takes
an answer in which only some legs are repeats for a violation. Its test plants eight bugs under the ledger, and it finds each.

One run of 27 rounds, with a restore, checked 5,769 transfers, 4,523 declines and 2,260 holds, and found nothing wrong.

The simulation runs the same bank and judge over the real package. The package blocks, so each caller has a goroutine, which runs only while the simulation's own waits.
Sending only the batches that the package builds would have left out its retries, which are where its one bug was. In 100 seeds it checked 1,618 transfers and 649 holds.

`verify`'s fault `recover` destroys a majority among the bank's calls, and rebuilds from replicas that are two seconds behind. In its first three runs on real processes,
9 to 11 transfers had lost a leg, always in a rebuilt account, and a repeat mended each. Nothing lists those transfers for an operator, who must repeat the recent ones.
