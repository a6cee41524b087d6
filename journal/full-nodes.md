# Slow pairs, full nodes, and the wait after a takeover

[The run at full size](time-table-0.5-rows.md#why-the-last-ones-were-last) left three causes besides [a survivor that cannot apply](arrears.md). Runs on one machine are single ones, beside other work with a load of 60 to 110 on 32 cores.

## Following one request

An attempt that is sent after 200 ms lists its call's earlier ones, and the log of slow requests prints them. That settled in minutes what two runs at full size had left to guesses.

| Change | Why |
|---|---|
| A node's frames say that it is slow or in arrears, and a client goes through it last | It got its share of a dead holder's requests to pass on |
| A client leaves such an attempt when it learns that | It often has no stream to that region before the failure |
| A node that has no room to pass a request on names the holder after 50 ms, and the client goes there with no pause | It refused after 400 ms, and the client then backed off and tried another replica |
| A node that is cut off gives a forwarded request back at once | It asked itself and the holder in turn for 2 s |

Nine nodes had 6,000 `day` requests a second for east, which was cut off while a node in central had 12% of a core. The worst wait was 841 and 1,286 ms before, and 739, 705, 632 and 776 after. The four changes were not measured one by one.

**Counting a busy node as slow was a mistake**, which the first two of those runs had. Every successor is busy just after a takeover, and the log showed posts leaving a sound one for that.

**Teaching a client a whole cohort's holders at once was not built.** A cohort's leases go to different heirs, so that needs a list of ranges and not one name. It would save each range one hop, and no slow request in the logs was waiting for that.

## Slow pairs

A slow node's lease went abroad only if its tail paid for three round trips, which took 108 ms. It now takes one, or 48 ms, and the longest tail of the spell counts. Three still decide whether a whole region is slow.
With two neighbours among fifteen nodes sharing 12% of a core, they kept 22 and 23 leases, and the worst wait after the first 8 s was 903 ms. They now keep none, and it was 114. Giving leases to the less slow of the two was not tried.

## Full nodes

Forty-five four-core machines had 400,000 requests a second, and east was cut off for 20 s. Their counters showed four faults.

| Found | Change |
|---|---|
| Nodes had tails of 25 to 60 ms at a utilization of 0.6, with 0.6 core idle. One goroutine drives a node, so that idle time is no use | Capacity leaves out a sixth of each core but the first, and half a core at most |
| Central was full while west had 1.5 cores idle, since only a plan of heirs could send a lease past a region | A node over 0.8 sends its busier ranges abroad while a preferred node is missing |
| Tunnels and the host took over a third of every machine, so a full node counted as slow and gave away all its 3,000 leases | It is only full if it has two thirds of the capacity of most of its neighbours |
| A node that is short of CPU cut its catching up to a sixteenth, or about 1 MB a second, while it fell into debt at 13. Only that work could relieve it | A node that gets over a core was exempted |

These were measured only together, and with arrears, on 45 other machines whose hosts withheld about half as much. So the table overstates them.

| Worst wait, s | Before, two runs | After, one run |
|---|---|---|
| The cut | 3.2, 2.3 | 1.6 |
| Later in the cut | 4.6, 1.8 | 1.6 |
| The return | 4.1, 3.1 | 1.1 |
| Leases were home after | Over 20 s | Under 10 s |

In both runs that were read, the wait later in the cut, or a long tail, was on a weak node that had just stopped being slow. It looked idle, and took on 7,000 or 12,000 requests a second with few leases. A weaker node now gets no range that would take a third of it. That has not been run on real machines.

## What stands in the way

- **The successors' own queues.** The last takeover served after 0.84 s, and the slowest reads took 1.5. They had reached a sound replica within 0.2 s, and were passed on to successors whose queues were 720 to 760 ms long. Those had half a second of requests to work off, at about 0.8 of their capacity.
  A plan of heirs should have sent more to west. But a node at ease overrates itself: those two put their capacity at 24,000 and 29,000 a second, and at 18,000 and 20,000 under the load.
- **A region that is cut off keeps its clients for too long.** Its nodes hear each other, so a holder kept writes for 300 ms, and its neighbour for 60 to 85 more.
- **Leases still move 100 to 300 times a second with no fault.** A slow node gives all of them away, and gets them back by count.
- **One rule, that leases follow capacity, was not built.** The nodes that had lost over two cores had tails of 25 to 45 ms at a fifth of their capacity. Their waits are the host's stalls and not queues, so a tail is needed as well.
- The known issues `unfit-node-gets-leases-back`, `busy-node-is-never-clogged` and `slow-refusals` remain. A flood's refusals had a p99 of 860 ms in one run, which is too near the limit.
