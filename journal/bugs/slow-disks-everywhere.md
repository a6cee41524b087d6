# Slow syncs on most nodes cost every lease

**Found by** an independent check of clients' records, by a model. It was a regression from 6117f8f.

**How it showed.** With 450 ms added to each sync on six nodes of six, at 100 requests a second, ranges had no lease for 14 to 23 s, and requests failed.
Four nodes of six gave 12 s. 6117f8f lost no lease.

**Cause.** A quick heartbeat is aged by the sync under way, against a timeout of 250 ms, so all nodes timed each other out at once. The elections
that followed needed up to four syncs, and were given 400 ms before a rival interrupted them. Where a few nodes were quick, the slow ones also
sent them their leases after 10 s, and those moves timed out in the same way.

**Fix.** A slow disk has a *pace*, which is the longest that a sync has lately taken, and a sync is overdue only beyond it. A node excuses a peer's stall for as long as it
waits for its own disk, which covers the first slow sync. Frames carry the pace, and a range with no quick majority gives its elections and moves
four syncs more, and moves no lease for a slow disk. Only the giving of promises and the timing of campaigns changed, and safety rests on neither.

| Real processes, one run each | Longest with no lease: user, system | Worst wait |
|---|---|---|
| 450 ms on six nodes | 0.1 s, 0.3 s | 1.1 s |
| 450 ms on four | 0.1 s, 0.3 s | 2.3 s |
| 1 s on six | 0.1 s, 1.9 s | 3.0 s |

**Test.** The simulation's script `bug_slow_disks_everywhere`.

**What failed.** Timing elections by a node's own pace alone left gaps of 9 s in the simulation, with 450 ms on four nodes, since the quick nodes were
the impatient ones. Lengthening the wait after a refused pre-vote, which needs no sync, made a stalled holder's failover take 7.0 s and not 4.6 s, with 600 ms on another region.
Fixing the length of the wait when an election began, by the slowest recent sync, failed three of 500 seeds: a stall that was over held system ranges up for
more than 3 s. Elections now go by each disk's last sync, and the wait is worked out again on each beat.

**Cost.** A disk that stops is noticed later by its own pace and the observer's, each of which is zero unless a sync has just taken 100 ms.
A frame's header has one more field, so nodes of earlier commits cannot run beside these. When shared slowness ends after more than 10 s, a node that
recovers last may move its leases once.

**Still open** is [a majority of very slow disks](majority-of-very-slow-disks.md).
