# On full cores, leases were lost to the garbage collector

**A node that is short of CPU now keeps half of `--gc-headroom` as garbage, and so collects about a third as often.** We had set out to hold requests back while heartbeats are late. That gate helps by itself, adds nothing we could measure to the rarer collections, and is [not adopted](attempts/heartbeats-gate-requests.patch).

## The case

Eighteen nodes with 1,200 ranges share one core. East is cut off for 10 s, and we sample the leases for 20 s after it returns. That is `test/bench/ranges starved`, or a script of the same shape for the trials.
The core is full before any fault. A node that does not answer within 3 s counts as having no leases. The aim was a mean of 95% in five runs of five, at 1,800 requests a second.

Three clusters ran side by side, on a 32-core AMD EPYC machine whose load average was 50 to 220. That load moved the results more than most changes did, so only figures from one round compare well. No answer was wrong.
An attempt to run 24 clusters at once on a quieter machine gave no figures, since none finished in the time that we allowed.

## The gate

The rule was that no request is read and no routine call starts unless the last heartbeat left within 15 ms of its time. Admission's own gate goes by the loop's rounds, and always lets 64 requests start in each. These trials were on 0.4.

| Trial | Leased, mean % | Failed requests |
|---|---|---|
| 0.4 | 75, 59, 84, 42, 36 | 965, 4,574, 1,319, 18,539, 20,034 |
| The heartbeats' gate too | 96, 48, 73 | 58, 20,883, 11,349 |
| That, with no floor under the loop's gate | 96, 87, 69 | 124, 6,242, 11,929 |
| The heartbeats' gate in place of the loop's | 77, 42, 89 | 1,471, 19,998, 160 |
| The loop's gate alone, with no floor | 97, 32, 94 | 744, 20,927, 0 |
| Both gates, and a third as many heartbeats while they are late | 92, 35, 94 | 10, 20,538, 0 |

None reached the aim.

## The trace

A traced build with both gates wrote a line from each node every second.

- Nearly every lease that was not served lacked a majority's promises. Few had expired or changed hands.
- A node had about 55 ms of CPU in each second. In the seconds in which it had lost its support, its heartbeats had mostly been 200 to 440 ms late.
- **A collection had just ended in 27 of the 44 seconds in which a holder lacked support**, against one second in five of all.
- The gate shed nothing. It was shut for most heartbeats, but each opening read all that had gathered. Clients' attempts were four to five times their requests all the same.

A collection marks every replica, however little has changed, and a starved node's heartbeats wait behind it. The pacer spaced collections by the wall clock, which suits a node that has a core when it wants one.

## Rarer collections

These ran with cohorts, our own Raft and the ledger's typed calls, which had already brought the case to 97, 97 and 87%. So we raised the load to 3,000 requests a second. The trial always left room for 96 MiB of garbage.

| Trial | Leased, mean % | Failed requests |
|---|---|---|
| Neither | 64, 80 | 12,258, 6,350 |
| The gate | 81, 87 | 6,772, 3,567 |
| The gate, with a floor of a fifth of the time in place of the loop's 64 requests | 78, 88 | 7,425, 3,243 |
| Rarer collections | 98.7, 99.6 | 0, 0 |
| Both | 98.5, 99.0 | 0, 0 |
| Both, with that floor | 98.5, 98.8 | 0, 0 |

The product leaves that room only for 15 s after a tick in which the loop's rounds had grown. In one run, six such nodes had collected 5 to 7 times since they started, against 14 to 21 without it. Each column below is one round, on a later commit.

| Leased, mean %; failed | 3,000 a second | 3,000 | 4,500 | 4,500 |
|---|---|---|---|---|
| Neither | 96.1; 944 | 90.8; 1,581 | 89.3; 5,230 | 94.4; 2,225 |
| **Rarer collections** | 97.6; 0 | 92.5; 94 | 98.3; 0 | 98.7; 0 |
| Those and the gate | 96.0; 110 | 95.7; 2,960 | 97.9; 89 | 99.6; 0 |

The gate cannot replace admission's, since a node with many cores can have timely heartbeats and a loop that writes have swamped. So it would be one more mechanism, for no gain that these runs show. It also holds every request for up to one more heartbeat after any hiccup.
The patch is complete, with its tests: it binds the Go client, gRPC, JSON and the node's routine calls. It was not run under a flood on many cores.

We did not make the nodes' own calls and redials back off. In 0.4's profile of the return, routers' streams and gRPC together were about 15% of the CPU, and routine work and reconnecting under 2% each. A longer backoff would delay every heal.
A later profile, with our own Raft, agreed. In one return of 18 nodes on one core at 3,000 requests a second, gRPC and routers had about 7% of the CPU, and dialling under 1%. No request failed.

## The result

At 1,800 requests a second, five runs of five met the aim. The machine had become quieter, though, and the one run of 0.4 beside them met it too. The rounds at higher loads, above, are the better evidence.

| | Leased, mean % | The least in one sample, % | Failed | Worst wait, s |
|---|---|---|---|---|
| Now | 98.6, 97.7, 99.1, 99.1, 99.5 | 73, 38, 82, 85, 92 | 0 | 1.6 to 2.2 |
| 0.4 | 97.3 | 56 | 0 | 3.9 |

The cost is up to 80 MiB more memory, by default, on a node that is short of CPU. A busy node could already take twice that.

## What is left

- Single samples still fall far, and some requests wait for seconds. Leases are safe on average, and service is not yet good.
- A collection should not have to mark every replica. Rows with no pointers would make each one cheap, and not only rare.
