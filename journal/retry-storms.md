# Copies that outlast their cause

## The problem

Six nodes shared one core, and JSON callers sent transfers at 30% of what they could do. As the manual then advised, a caller sent a copy to the next node every 250 ms, kept three, and gave up after 2 s.
After all nodes were paused for 3 s, no transfer succeeded for the remaining 35 s, in four runs of four. Each payment had become 5.8 copies, so the load stayed at nearly twice the capacity.

A budget in the callers ends that, but we do not write every caller. So the node must recover with those callers unchanged.

## The design

- **Work stops before it begins.** A transaction that has sent its prepares holds locks, and the cheapest way to free them is to finish. So the driver takes no deadline. Calls wait in the ledger's service instead, where one whose caller has left costs nothing more.
- **The limit follows waste, and not lateness.** There is none until a caller leaves a call that is at work, on a node that is short of CPU. Each such call lowers it by one, and each answer raises it by a quarter. A fixed limit would cap distant transfers. One that followed departures alone would let a range that is down keep every other account out. On a node that is short of CPU [that still happened](bugs/a-down-range-kept-other-accounts-out.md), so a call that no range took does not count.
- **The newest call goes first.** It can still be answered within 250 ms, and then has no copies.
- **A copy joins the running call**, in the service if the request is equal, and in the driver if the request ID is. Only receipts are shared in the service, and the copy's are marked as repeats.

Copies that go to different nodes still run side by side, since each makes its own transaction. Joining them needs the first account's holder to know the transfer's ID.

## Options

Each ran six times on a quiet machine, eight labs at once, at 93 to 323 transfers a second. The figure is the seconds' worth of payments that failed after the pause had ended, of 35. The faster labs did worse throughout.

| Variant | Seconds lost |
|---|---|
| Joining only, with no limit | 35 each time |
| The limit, with the oldest call first | 34.6 to 35 |
| **The limit, with the newest first** | 0.8, 4.9, 3.6, 10.4, 4.8, 3.7 |
| Sixteen answers to undo a departure | 2.6, 1.4, 10.0, 20.1, 6.4, 5.2 |
| The same, counting departures even with CPU to spare | 1.1, 1.7, 2.3, 7.7, 6.3, 7.9 |
| A shortage counts for a second longer | 1.2, 1.9, 4.6, 4.3, 2.8, 5.2 |
| That, with sixteen answers | 0.8, 0.5, 8.4, 24.4, 6.9, 6.6 |
| That, with a least limit of 16 | 0.2, 1.8, 4.3, 3.4, 7.5, 4.4 |

The order is what matters, and joining gains nothing by itself here. The guess that a stricter limit would recover sooner was wrong. The other differences are within the noise, so the simplest stayed.

In three alternating runs, the old program answered 0% from 25 to 35 s after the pause, and the new one 100%. It was back at 95% after 7, 14 and 8 s, and the first of those runs had a relapse of 4 s later on.
With callers that send no copies, 0.4 was back in 3 s. The rest is probably the cost of accepting and reading five copies, each on a new connection.

## The clients

The Go client already had a budget of one copy for ten answers. The Node.js client and the manual now have one too.
A plain budget would strand hundreds of calls at a paused node, so moving a call from silent nodes to one that is answering is free.

That client also copied every transfer that took over 250 ms, as those between regions do. It now waits twice the average time of the same method between the same regions, up to a second.
These are checked against mock servers only.
