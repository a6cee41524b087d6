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
The driver sleeps by a timer too when no thread is spare, and in three of the traces it did not run either.

Heartbeats now wait for a timer of the kernel's. The driver keeps Go's, which wakes it sooner on full cores, and its watchdog's alarm ends a sleep that has gone on too long.

| One run of 90 s each, on the same machines | Before | After |
|---|---|---|
| Heartbeats 30 ms late or more, on the 13 machines whose hosts withheld under half a core | 30 | 2 |
| The same on the other two | 4, with 0.5 and 0.8 core withheld | 31, with 0.65 and 1.3 |
| Times that a peer was timed out | 16 | 0 |
| False takeovers | 1 | 0 |
| The p99 of balances in east's two clients; of posts, ms | 59 and 48; 231 and 209 | 16 and 15; 112 and 106 |

The hosts withheld less from east in the second run, so the last row overstates the gain. Smoothing the engine's writes, our first idea, was not built.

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
All three are gone. The tail is the time from a tick's being due until its sync is back. Sound nodes had a median of 3 to 13 ms at any load, and the throttled one 50.

| Choice | Why |
|---|---|
| The least of three seconds' figures, and not a percentile of five | A percentile lets one burst of a second empty a node. A replay of the earlier logs with one had 34 departures in 137 s |
| Each second leaves out its slowest tick, and no tick pays for its wait behind the last | Without the second part, one stall counted twice, and the script of disk hiccups moved leases |
| A commit to the engine counts beyond its first 100 ms | A node that catches up has commits of tens of milliseconds, and must keep the leases that come home |
| A node that holds nothing is slow only while its tail lasts | Or catching up would cost it 15 s more |
| Its moves are not rationed by its own lag | That ration is why a slow node still had 941 leases after a minute. At most 60 moves are under way at once, and 1,300 leases left in under 3 s |
| Past a third of a region, the tail must pay for the way abroad | A flat cap would keep the leases on a region whose storage is slow |
| Lost packets now count as clogging | They were degradation's only other input |

In one run two hosts withheld 2.2 to 2.6 cores for eight seconds, unasked. Both nodes were found slow within 3 s, and had their leases back 18 s later.

## Results

These are the worst waits of any client, in seconds, with the same throttled node. No answer was wrong, and no request failed.

| | Before | With the timers, the tail and the first two rules for takeovers |
|---|---|---|
| 400,000: no fault | 0.6 | 0.26 |
| East is cut off | 2.2, 1.5 | 1.4, 0.56 |
| It returns | 0.55, 0.57 | 0.28, 0.33 |
| 800,000: no fault | 3.1 | 0.35 |
| East is cut off | 3.2 | 1.2 |
| It returns | 4.7 | 0.77 |

The cut of 1.4 s came while some forty leases were on their way between two nodes in east.
