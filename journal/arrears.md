# Arrears: a slow survivor logs, and applies later

**A follower that cannot apply writes as fast as they come goes on logging them, and reads them back from its log.** It used to stop every range that needed it.

## The problem

With a region cut off, most ranges have three voters and need them all. [At full size](time-table-0.5-rows.md#why-the-last-ones-were-last), one survivor's engine fell 32 MB behind, and holders refused 500,000 attempts as `followers_behind`.

Five nodes repeat that. One in central had a core to itself, of which `test/bench/machines/withhold` took 80%. The others shared two cores, and east was killed after 10 s of 12,000 `night` requests a second, with a timeout of 5 s.
A profile of that node showed why waiting for its engine is needless: logging was under a third of its CPU, and applying, flushing and compacting were over half.

## What each change gained

Each figure is one run, on a machine whose other work had a load of 30 to 100 on 32 cores and sometimes took these cores too. Each row adds to those above it.

| Failed requests | 80% withheld | 82% |
|---|---|---|
| Before | 39,661 and 35,568 | |
| Arrears stay in the log, and stop no write while most of the voters that are heard keep up | 4,554 | |
| Applying gives way while the loop is late | 0 | 175,463 |
| A client's window widens for slow writes | | 90,018 |
| A node that is short of CPU is *strained* only once its links lag by 500 ms | | 7,977 |
| Compactions give way too | | 132 |
| Flushes give way too, which was not kept | | 204 |
| As landed | 0 and 0 | |

The worst waits of the last two runs were 0.7 and 2.5 s after the kill, with 66 and 74 MB of arrears. The step from 80 to 82% is a tenth of the node's CPU, and noise is as large, so the columns cannot be compared.
At 84 and 86% every build that was tried failed tens of thousands. Logging took about 10 µs a write there, and the node had 17 to 19. **A node that cannot even log still stops its ranges.**

## The design

| Choice | Why |
|---|---|
| Past 16 MiB of deferred writes, a queue keeps only their indexes | That is 8 bytes a write, and the replica's state for each 256 KiB. The effects of several writes are one list, so a run is one task |
| A run's places in the log are noted when it is submitted, and old segments are removed only after it has been read | A truncation may move entries that are still needed, and then recycles the segment that had them |
| A queue gives 2 MiB in a turn, and long queues take turns with the pass | One hot range would otherwise fill the applier, ahead of the node's own writes |
| A range refuses writes if most of the voters *that it hears* lag | With five, that is the old rule, and still holds a flood back. Without it every node would run up its full arrears in a flood, and then fail over slowly |
| A node in arrears that holds no lease is not [paused](flow-control.md) | Pausing is a debt that falls due at the worst moment, when a region is lost. With no pausing at all, the seconds before its leases left had waits of 5 s and not 3, so one that has leases still is. That was not measured again by itself |
| It is nobody's heir | It would have to apply a fifth of its arrears first |
| Arrears end at 512 MiB, and at 32 MiB on a full disk | We wanted the disk as the only bound. But a restart reads every unapplied entry into memory |
| A write counts as answers for twice its time, up to 600 ms, unless the node has had a long queue | A window is 200 ms of answers, so writes of 300 ms held `night` below its own rate for as long as they lasted. The two limits keep a flood from widening it for ever |

The simulation has three clusters in five read nearly every write back from the log.

## What is left

- Damage to the log under arrears stops the node. Its restart then deals with it as with any damaged log.
- A backup's instant, a split or a campaign submits a range's arrears at once, and the node's own writes wait behind them.
- A node that stays too slow runs out of room after some minutes. It should lose its replicas by then, and nothing makes it.

## A client that is short of CPU

A generator sent 36,000 `day` requests a second on one core, which took 80% of it. For 12 s it lost 70% of that core, and it was still behind when the run ended 12 s later.

- **Starting a request is half of its cost**, so the starved generator spent nearly all that it had on requests that then timed out.
- **The router took in every new call that had gathered, under its lock**, and each stream got one frame in between. It now takes 256 at a time. Failed requests fell from 440,000 to 322,000 and 331,000.
- **A request that has waited costs about 27 µs and not 22**, which used up all that the core had to spare.

By that profile, about 7 µs of each such request is under the router's one lock. On machines that are half as fast, that would be a limit of 70,000 a second, which fits the clients that stayed behind at full size. That is an inference, and **it is not cured**: the router would need a lock for each node.

`TestOverload/usual-client` once failed with the nodes idle and its client answering next to nothing. That client got 0.75 core on a busy machine, against 1.1 in runs that passed. That was before the slices, and two more runs passed, as did one of the earlier build.
