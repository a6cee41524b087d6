# Slow machines: who gives way, and who waits for whom

## The questions for separate machines

[The run at full size](time-table-0.5.md) left two questions that one machine cannot answer, since its nodes share one disk and stall together:

1. Why is a heartbeat late during a burst of writes: a sync, a wait for a core, or the runtime?
2. Which rules make a region's loss slow beside one survivor that has lost most of its cores?

Fifteen four-core nodes have the same fourteen peers each as ninety do. With a sixth of the ranges and of the load, and six machines for that load, they are the smallest cluster that answers both.
Loads below are given as for ninety nodes. The builds logged every late heartbeat, sync and tick, which the product does not.

## Late heartbeats were Go's timers

**We had blamed the disk, and were wrong.** In 90 s at 1,200,000 requests a second, no sync took over 70 ms. The gaps of 100 ms and more were all in the sender's own ticker.

Go's flight recorder was stopped at eight late heartbeats. In seven the goroutine was still waiting for its timer, for 51 to 130 ms. In each of those, the scheduler's slot (its *P*) on which it had last run was marking for the garbage collector all that time.
A timer belongs to the P that set it. A P that marks full time is never preempted, and others run its timers only when they have nothing else to do. So a busy node's heartbeat sleeps through about one marking in four, and a flush only makes the marking longer.
The driver sleeps by such a timer too when no thread is spare. We first read three traces as showing it asleep as well, and its commit says so. A closer look found no wait of the driver's over 27 ms, so it is exposed and was not seen to suffer.

Heartbeats now wait for a timer of the kernel's. The driver keeps Go's, which wakes it sooner on full cores, and its watchdog's alarm ends a sleep that has gone on too long.

| One run of 90 s each, on the same machines | Before | After |
|---|---|---|
| Heartbeats 30 ms late or more, on the 13 machines whose hosts withheld under half a core | 30 | 2 |
| The same on the other two | 4, with 0.5 and 0.8 core withheld | 31, with 0.65 and 1.3 |
| Times that a peer was timed out | 16 | 0 |
| False takeovers | 1 | 0 |
| The p99 of balances in east's two clients; of posts, ms | 59 and 48; 231 and 209 | 16 and 15; 112 and 106 |

The hosts withheld less from east in the second run, so the last row overstates the gain. Smoothing the engine's writes, our first idea, was not built.
A later run at that load had one false takeover, when a host stopped a core for 79 ms and was withholding 2.4.

A peer's timeout had three rules: an allowance for jitter that was gone within a second, two steps, and a memory of false alarms. It is now half as long again as the longest gap of the last minute, so a near miss prevents the next alarm. That was not measured by itself.

## A slow survivor held up a region's loss in three ways

`machines/withhold` took 60% of each core of one node in central, and east was then cut off. That gave the waits of the full-size run at once.

1. **Its word came late.** It was starved, so it gave every peer 750 ms, and reported east as suspect only after 450. An heir waits for a majority's word, and with three voters left that needs every one. Its turn came at 493 to 555 ms.
   The node did time east out early, on the others' word, but did not pass that on.
2. **Its promises lasted 750 ms**, for the same reason. Our earlier suspect, the rule for a deaf node, had no part in it.
3. **It inherited its share of the leases**, and then needed a second to work off their requests. That was the time that had not been traced.

A holder now tells its peers the timeout that two thirds of them keep to, and none promises for longer. It needs a slow voter's long promises only once a third of its peers are away, and then it gets them.
A node suspects a peer, and relays its last entries, once three others suspect it. And a slow node is the last in line.

## One signal for slow nodes

[Shedding](shedding.md) needed requests to queue, [degradation](bad-nodes.md) needed heartbeats to be late for half of the time, and an ailing disk needed every sync to be slow for 10 s. A machine with 1.4 cores left met none of them for long, and looked cured whenever it had no leases.
All three are gone. The tail is the time from a tick's being due until its sync is back. Sound nodes had a median of 3 to 13 ms at any load. The throttled one had 20 to 50 with leases, and about 20 without.

| Choice | Why |
|---|---|
| The least of three seconds' figures, and not a percentile of five | A percentile lets one burst of a second empty a node. A replay of the earlier logs with one had 34 departures in 137 s |
| Each second leaves out its slowest tick, and no tick pays for its wait behind the last | Without the second part, one stall counted twice, and the script of disk hiccups moved leases |
| To become slow, a node sets its tail against its peers' worse second of two | Nodes' seconds end at different moments. With tails against tails, the first to notice that every disk had slowed took itself for an outlier. The simulation found that with a fresh seed, after the runs below. Replayed on their logs, the throttled node is first found slow in the same second |
| A commit to the engine counts beyond its first 100 ms | A node that catches up has commits of tens of milliseconds, and must keep the leases that come home |
| A node that holds nothing is slow only while its tail lasts | Or catching up would cost it 15 s more |
| Its moves are not rationed by its own lag | That ration is why a slow node still had 941 leases after a minute. At most 60 moves are under way at once, and 1,300 leases left in under 3 s |
| Past a third of a region, the tail must pay for the way abroad, three times | A flat cap would keep the leases on a region whose storage is slow. With the trip counted once, syncs of 60 ms would have sent a region's reads abroad for good |
| Half of the excess over its neighbours keeps a node slow, and the lower median counts | With half of only the 20 ms, the throttled node looked cured whenever a cut made its neighbours busy. It then had leases at the next cut, which cost 1.4 and 2.5 s |
| A holder names the quicker of a region's two replicas as its heir | A tail of 25 ms is under the limit, and such a node serves its own leases well. As a successor it cost 1.5 s |
| Lost packets now count as clogging | They were degradation's only other input |

In one run two hosts withheld 2.2 to 2.6 cores for eight seconds, unasked. Both nodes were found slow within 3 s, and had their leases back 18 s later.

## Elections that were known to have failed

With the slow node out of the way, the worst waits came from a few ranges whose replicas sat out a time that no longer meant anything.

| What had happened | Who waited | The simulation's gap, ms |
|---|---|---|
| A lease was moving when its target was killed | The holder for the move, or the voters for the election | 780, and now 470 |
| It was moving, or had just moved, when the region was cut off | The voters, for the election | 640, and now 540 |
| The heir's log was short, and the others refused it | They, for its turn | 610, and now 490 |
| The same with three voters left | The one that had refused, for its own turn | Not measured |

The slow node's own moves make the first two common. A voter that sent the missing entries with its refusal would do better still for the last two, and was not built.

## Results

These are the worst waits of any client, in seconds, beside the same throttled node. Each row is one run. The hosts withheld up to 2 cores from other nodes too, and differently in each run, so only large differences mean anything. No answer was wrong, and no request failed.

| Build, at 400,000 | No fault | East is cut off | It returns |
|---|---|---|---|
| 0.4 | 0.18 | 0.89, 1.83, 1.32 | 0.55, 0.53, 0.41 |
| Before | 0.58 | 2.15, 1.52 | 0.55, 0.57 |
| The timers, the tail, and the survivor's word and promises | 0.26 | 1.42, 0.55 | 0.28, 0.33 |
| With failed moves ended at once | 0.26 | 0.59, 1.44, 0.53 | 0.35, 0.42, 0.30 |
| With half of the excess | 0.24 | 0.54, 0.83, 0.53 | 0.42, 0.33, 0.19 |
| With the quicker heir | 0.25 | 0.64, 0.56, 0.54 | 0.48, 0.27, 0.23 |
| 14eae761, with other work on the store | 0.20 | 0.68 | 0.34 |

| Build, at 800,000 | No fault | East is cut off | It returns |
|---|---|---|---|
| 0.4 | 1.35 | 4.95, 5.00, 6.59 | 2.71, 1.30, 0.72 |
| Before | 3.06 | 3.19 | 4.73 |
| The timers, the tail, and the survivor's word and promises | 0.35 | 1.19 | 0.77 |
| With failed moves ended at once | 0.27 | 1.12, 2.54 | 0.50, 0.71 |
| With half of the excess | 0.28 | 1.54, 2.95, 1.09 | 0.79, 0.95, 0.46 |
| With the quicker heir, while the host withheld 0.8 core more from that node | 2.05 | **4.35, 8.28, 4.26** | 0.91, 1.05, 0.59 |
| 14eae761 | 0.44 | 1.14, 0.69, 0.96 | 0.51, 0.46, 0.43 |

On one machine, beside one node of six that was stopped for 40% of the time, the p99 was 5 and 7 ms for balances in two runs, and 68 for posts in both. Its 100 leases had left within 6 s, and none came back.

Single nodes were killed five times at 400,000 and 800,000, which cost 0.27, 0.32, 0.34, 0.54 and 0.67 s, and once at 1,200,000, which cost 0.80.
On a quiet machine with 32 cores, `test/bench/failover --rate 40000 --parts loaded --kinds kill,region --trials 2 --watch 1s` ran three times for each build, alternately. The second build has other work on the store too.

| Worst wait, ms | 9773b577 | 14eae761 |
|---|---|---|
| Each run's first kill | 309, 312, 306 | 249, 251, 237 |
| Its second | 312, 244, 306 | 296, 297, 291 |
| A region is killed | 351 to 436, in five trials | 343 to 372, in six |

The targets of 230 and 350 ms are still missed. Those trials were not traced.

## What stands in the way

- **A survivor that cannot even follow.** In the run of 8.28 s the throttled node had no leases, and 0.5 to 0.8 core. Its engine fell 30 MB behind while it wrote 60 to 90 MB a second, so holders refused writes as `followers_behind`.
  With a region gone, no write commits without it. It would have to acknowledge from its log and apply later, or lose its replicas.
- **Clients do not know who is slow.** When a holder falls silent they send its requests through another replica, and the slow node got its share to pass on. At 800,000 it logged waits of 0.8 s for those, when the successors were serving after 0.4.
- **The first three seconds** of a slow spell, and the three that its leases take to leave.
- **A region's floor is about 0.35 s** with these promises. West's word comes after 150 ms and its promise ends after 220. Only fenced commits would shorten that.
- **A node that is always busy is still never found clogged.** A tail cannot excuse a wait in place of being busy, since bulk writes fill a sound link without lengthening it.

## The rule in full

Each node times its ticks, from when one is due until its sync has come back to the loop. That covers the scheduler, the loop and the disk, and needs no lease. Its *tail* is what the slowest fifth of them have taken in each of the last three seconds, so one stall does not count.
It sets that against the worse of each peer's last two seconds, so a slowness that all share makes no outlier as it begins or ends. A node is slow if one of these holds, unless it is merely full, because its own work has filled its cores or its neighbours could serve little more:

- Its tail is over twice the median in its region plus 20 ms, and it is among the slowest third there.
- Its tail is over twice the median of all its peers, plus 20 ms and three round trips to the nearest other region.

Half of that difference keeps it slow. It gives each lease, busiest first, to a replica that has room and is clearly quicker, even with any round trip that it adds. It is also the last in line when a holder fails. Until an upgrade from 0.4 is final, nodes tell each other no such figures, and only one of over 120 ms counts.

A slow or clogged node takes no leases until 15 s after the last sign of it. A relapse doubles that time, up to 32 s, so that a node which has been mended has its leases back within a minute.
