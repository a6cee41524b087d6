# The busiest merchant for an hour, and failovers with little CPU, on separate machines

## The problem

One merchant may take 25,000 `day` requests a second, of which 5,000 are posts. That had only been run for seconds, on one machine.
The machines here are [the same kind as before](separate-machines.md): three regions 30, 75 and 45 ms apart, TLS, default settings, nine nodes and 12,000 ranges.
Their tunnels take 0.5 to 1.5 cores of a busy node, and processors differ by up to a factor of two. The program was built without cgo.
Entries had the workload's usual sizes. Each row is one run, and no answer was wrong in any.

## What carries the load

| Commit | Holder's cores | Load | Result |
|---|---|---|---|
| e0f6089 | 2 | One client | 13,300 answered a second, and a third timed out. The node had 1.1 cores, and 0.15 was idle |
| e0f6089 | 4 | One client | About 20,600 a second, and 11% timed out. **Two cores were idle** |
| e0f6089 | 4 | Eight clients on one machine | About 24,000 a second, with a median wait of 1 s, and 0.1% timed out |
| 2354c91 | 4 | Four clients on each of three machines, with two kills and a pause | 0.2 to 0.7 core was idle with no fault. Faults cost 7.8 to 15 s, 0.2% timed out, and the group reached 206 MB |
| 676bbfb | 2 | The same, but one load machine in each region, and no fault | The holder served 13,400 a second, with 1.0 core and none idle. A third timed out |

**The second row was the network, and not the store.** The merchant's lists are about 100 MB a second. A bare TCP connection carried 60 to 68 MB a
second between two of three pairs of machines, and two connections twice that. With eight, half of them still had full send buffers. So the workload gained `--clients`, and
then `--shared`, which lets several machines post to one merchant. Each then judges answers against its own earlier ones, and gives up
the bound that needs a count of every post sent. The final check, that its posts are stored exactly once, stays.

**No cause was large enough to fix.** On two cores the holder spent 15% of its CPU on reads, 12% on receiving and 11% on sending frames, 12% in the loop, 11%
on evaluating writes and 10% on collecting garbage. It would need to be about twice as quick.

## The hour

At 676bbfb, with eight cores on each node of the home region, and four on the others. Each of three load machines ran
`workload ledger --region east --merchants 3 --hot 1 --clients 4 --shared --rate 8334 --duration 60m`. From the sixth minute there was at most one fault a minute.
A killed node was started after 5 s, and a pause lasted 3 s. With no fault the holder used 3.2 cores, and the other replica in its region, which served the archive, 1.5.

Of 90 million requests, 126,179 timed out at 15 s, all within half a minute. Over the whole hour, balances had a p50 of 5.6 ms and a p99 of 0.86 s, lists 6.6 ms and 1.5 s,
and posts 49 ms and 1.9 s, on the worst load machine. A wait of 3.9 s in the first minute had no fault near it, and is not explained.

| Fault | Worst wait of each trial, in seconds, through the node's return or refill |
|---|---|
| Holder killed | 0.66, 0.52, 1.19, 0.83, 1.59, 0.72, 1.39, 1.81, 3.38, 0.97 |
| Holder paused | 0.70, 0.72, 0.58, 0.62, 0.65, 0.66, 1.71, 1.66, 2.86, 0.75 |
| A replica in the nearest region killed | 0.38, 0.21, 0.30, 0.40, 0.22 |
| The other replica at home paused | 1.16, 0.45, 0.55, 0.62, 0.62 |
| Holder wiped | 1.71, 5.62, and 1.02 in the first minute of the last refill |
| A replica in the nearest region wiped | 2.63, and timeouts |

**The merchant ended with 17,373,883 entries, which is exactly the number of posts acknowledged.** But the workload's final check gave up after four and a half minutes, so entries were not matched
with their receipts. It cancels an audit that shows no entry for `--timeout`, and an audit shows none while it reads the IDs, of which there were 17 million. That is the likely cause, and [was fixed later](bugs/an-audit-gave-up-on-a-large-merchant.md).
A second reconciliation had run for three and a half minutes when the machines were given up.

**The group** was estimated every 3 s from the sixth minute, as its live entries times the head's mean bytes a post. That ignores IDs which have left
before their entries. The median of 1,042 samples was 13 MB, and 13 of them were over 64 MB. All of those came during or just after the fourth refill, and the
most was 141 MB, where the node's own metric gave 143.

| Node wiped | Its data | Refilled in about |
|---|---|---|
| The holder | 2.9, 8.9 and 14.6 GB | 110, 280 and 315 s |
| A replica in the nearest region | 5.9 and 11.8 GB | 110 and 210 s |

**Every failed request came from one refill.** Three minutes after the 11.8 GB node was wiped, the holder logged `slowing a range's writes until its repair has caught
up`, for the range with the merchant's group. Writes fell from 5,000 to about 400 a second for 20 s, until the whole refill ended. That rule is there so that a group of many
gigabytes can be repaired at all. Here it stopped a small range that had four good replicas, since the range had written 1 GiB while its log was held for the fifth.
Why that hold lasted three minutes is not established. The refilling node had under one core idle, and a busy node is sent missed entries in only one beat of ten.
The next thing to try is to give up the hold, and not the writes, when the range is small enough to send again.

**The archive stayed on the same five nodes**, which ended with 16 GB each while the other four had at most 350 MB. Placement counts replicas, and 400 more
ranges among 12,000 barely move the counts. One node reached 22 GB of memory, of its machine's 32. Its cache may take 12 GB, and the rest was not looked into.

**A backup** began in the tenth minute and took 56 s, through a pause of a replica. Its 5.6 million keys were restored to five new nodes in 190 s. The merchant reconciled
there, and all 195,015 posts that were looked up were intact. They were one in twenty of the 2.8 million acknowledged before the backup, and the last 60,000.

## Failovers on two cores

At 676bbfb, with 900,000 merchants, one load machine in each region, and a timeout of 10 s. Stores began empty. Kills, pauses and frozen file systems hit the holder of
a region's hottest merchant, which the earlier runs had not always done. Faults lasted 3 s, or 5 s for a kill. A worst wait runs through the node's return.

| Requests a second | Idle cores a node, before any fault | Faults | Result |
|---|---|---|---|
| 40,000 | About 0.1 to 0.8 | 11, 20 s apart | The first kill cost 4.4 s. From 16 s after it requests timed out, 81,172 of 11 million in all. Waits never settled between faults |
| 40,000 | 0.3 to 0.5 | 21, 40 s apart | The first two isolations cost 1.9 and 1.7 s. Each later fault was followed by timeouts, 294,254 of 35 million in all. Stores grew to about 4 GB on disk |
| 20,000 | 0.5 to 0.8 | 20, 17 or 20 s apart | None failed |

The trials at 40,000 are not independent, since most began while requests were still waiting for seconds. Timeouts often began 13 to 16 s after a fault, and after
waits had recovered. Leases were going home at about that time, but that was not shown to be the cause. No run without faults was as long, so these do not show that 40,000 can be held for minutes at all.

| Fault at 20,000 | Worst wait of each trial, in seconds |
|---|---|
| Kill | 0.89, 0.60, 1.36, 1.17, 1.07 |
| Pause | 0.50, 0.68, 0.63, 1.30, 1.93 |
| Frozen file system | 1.30, 1.25, 2.82, 1.20, 1.15 |
| Isolation, of nodes chosen beforehand | 0.55, 5.33, 0.55, 0.68, 1.38 |
