# How a dead holder's lease ends

**Long leases with vouching won.** They wait about 0.1 s longer than the shortest plain leases after a
crash, for a thirteenth of the renewals and a quarter of the idle CPU.

## The problem

With expiry alone a crash costs callers the whole lease: 8.1 s in [the baseline](baseline.md). Card
authorisations time out at 2 to 3 s. The target is 1.5 s, with at most 25,000 renewals a second for
120,000 idle ranges, which is 2,500 for the 12,000 here.

| Design | Commit | User lease, renewal |
|---|---|---|
| Long | `c60d718` | 8 s, 5 s |
| First vouching | `75a7e4a` | the same, and a successor may start once a majority no longer vouch |
| Short | `b7fd112` | 1 s, 0.3 s, no vouching |
| Vouching | `9021f8b` | the revert of Short, which differs from it in nothing else |

Long ran alternately with First vouching, and Short with Vouching. The second pair is later code, with
other fixes. The method is the baseline's: 10,000 requests a second, the same three seeds, and **three
trials behind each figure**. No answer was wrong and no request failed in any of the twelve runs. The
host took CPU from the first run of Long, and much from the first of Short, and some from most of the
second pair. All are included.

## Finding the shortest lease

A holder stops 500 ms early, so a renewal must come due, wait for a 100 ms beat and commit in what is
left. Followers wait 750 ms before they campaign, so little is to be had below 1 s, and it was not tried.
Each setting below had one run on `75a7e4a`, on a busy machine, at 5,000 requests a second with 5 s
stretches. An urgent renewal is synced at once, and a lazy one with the next beat.

| Lease, renewal (s) | Renewals/s | Idle cores | Idle syncs/s | Read p99 (ms): steady, network hiccups |
|---|---|---|---|---|
| 1.0, 0.2 urgent | 39,490 | 0.47 | 75 | 5, 72 |
| **1.0, 0.3 urgent** | 29,913 | 0.43 | 71 | 4, 73 |
| 1.2, 0.3 lazy | 30,589 | 0.36 | 12 | 4, 3 |
| 1.2, 0.4 urgent | 24,249 | 0.41 | 71 | 3, 3 |
| 1.5, 0.5 lazy | 20,291 | 0.25 | 11 | 7, 7 |
| 1.5, 0.7 urgent | 15,294 | 0.34 | 78 | 6, 5 |
| 2.0, 1.0 lazy | 10,854 | 0.21 | 11 | 9, 9 |

All held under steady load, so the shortest lease raced, with its cheaper renewal. Even 2 s costs four
times the renewals allowed. Lease changes in this sweep say nothing, since at renewals of 0.5 s or less
that commit did not balance until traffic began. A sweep at round trips of 75, 150 and 85 ms was swamped
by other work on the machine, so it is not known whether 1 s holds there.

## Worst wait under load

Seconds, for each trial.

| Failure | Long | First vouching | Short | Vouching |
|---|---|---|---|---|
| kill | 8.16, 8.14, 8.08 | 1.30, 1.39, 1.28 | 1.27, 1.22, 1.16 | 1.30, 1.34, 1.30 |
| pause | 8.27, 8.13, 8.14 | 1.32, 1.34, 1.31 | 1.21, 1.26, 1.13 | 1.26, 1.32, 1.31 |
| isolate | 8.08, 8.18, 8.08 | 1.27, 1.24, 1.27 | 1.22, 1.21, 1.11 | 1.28, 1.27, 1.25 |
| cut outbound | 8.23, 8.18, 8.19 | 1.25, 1.30, 1.26 | 1.25, 1.23, 1.16 | 1.23, 1.30, 1.28 |
| cut inbound | 2.16, 2.07, 2.17 | 1.30, 1.27, 1.30 | 2.16, 2.04, 2.30 | 1.34, **1.59**, 1.29 |
| stalled disk | 2.77, 2.67, 2.71 | 2.81, 2.53, 3.67 | 1.40, 1.23, 1.12 | 1.08, 1.14, 1.09 |
| region killed | 8.25, 8.12, 8.14 | 1.67, 1.65, 1.32 | 1.93, 1.60, 1.64 | 1.40, 1.46, 1.50 |
| drain | 0.24, 0.24, 0.23 | 0.24, 0.23, 0.24 | 0.46, 0.76, 0.23 | 0.19, 0.25, 0.19 |
| Any return, and going home | 0.35 | 0.52 | 0.86 | 0.31 |
| Requests over 1 s, all 24 trials | 163,205 | 8,525 | 5,247 | 5,298 |

Vouching did nothing at first for a stalled disk. Among the fixes between the pairs, a leader with a
stalled disk stopped answering pre-votes with a ping, which had put off its replacement.

## Leases regained with no traffic

Seconds, the worst trial, system range / last user range.

| Failure | Long | First vouching | Short | Vouching |
|---|---|---|---|---|
| kill, pause, isolate, cut outbound | 2.07 / 8.18 | 1.22 / 2.26 | 1.31 / 2.02 | 1.25 / **1.60** |
| cut inbound | 2.01 / 2.50 | 1.25 / 1.45 | 1.86 / 2.05 | 1.25 / 1.32 |
| stalled disk | 2.55 / 3.69 | 1.49 / 3.56 | 1.34 / 1.28 | 1.17 / 1.08 |
| region killed | 2.05 / 8.16 | 1.25 / 2.31 | 1.49 / 2.29 | 1.23 / 1.63 |
| 99% home after the region's return | 5.18 | 4.83 | 6.93 | 5.27 |

## Cost, and noise

The range of three stretches of 15 s. Cores, memory and syncs are for one node.

| | Long | First vouching | Short | Vouching |
|---|---|---|---|---|
| Idle renewals/s | 2,352-2,387 | 2,332-2,337 | 29,872-29,947 | 2,349-2,358 |
| Idle cores | 0.072-0.083 | 0.074-0.076 | 0.32-0.40 | 0.078-0.086 |
| Idle memory, MB | 89-90 | 90-91 | 835-949 | 95-97 |
| Idle syncs/s | 10 | 10 | 58-71 | 10 |
| Idle frames, MB/s | 0.48-0.49 | 0.50 | 5.6-5.7 | 0.50 |
| Loaded frames, MB/s | 9.9-10.3 | 10.5-10.6 | 15.0-15.4 | 10.0-10.4 |
| Requests/s per core | 1,541-1,765 | 1,516-1,538 | 1,662-1,808 | 1,793-1,838 |
| Read p99, ms: steady | 7-24 | 7-10 | 12-34 | 5-8 |
| with a busy process on each core | 58-103 | 58-77 | 101-206 | 60-63 |
| with disk hiccups of 200-500 ms | 8-30 | 9-12 | 25-129 | 12-14 |
| with network hiccups of 200-500 ms | 7-15 | 7-10 | 48-144 | 7-14 |
| Leases taken, in all 180 s of load | 0 | 0 | 1 | 1 |
| Leases moved by their holders | 7 | 16 | 17 | 14 |

Frames are those between all nodes: bytes between regions were not counted apart. Both leases "taken"
fell in steady stretches with a move, and a move that spans a reading counts as one. Short idled at
156 MB in the sweep, so most of its memory here comes from a later change, which was not traced.

## Why vouching

Short leases are simpler, and need no new safety argument. They were expected to lose leases to noise,
and did not, since elections wait for silence and not for expiry. They lose on cost: 300,000 renewals a
second at full size, twelve times the target, and over three times the idle target for CPU. Reads are
slower in every kind of noise, and an inbound cut takes over 2 s. Vouching has the better worst wait over
all single-node failures, 1.59 s against 2.30 s, at the idle cost of long leases.

## Still missed

- Now and then a lease comes about 0.5 s after the rest (in bold above). The cause was not traced.
- **At 40,000 requests a second from one client, the peak for nine nodes, the runs collapsed.** With all
  32 cores, one run of `9021f8b` and two of `ba5926e` had waits of 22 to 26 s and 0.5 to 1.2 million failed
  requests, with no wrong answer. Three more were stopped at 80 s. Leases came back in 1.3 to 2.3 s. Two
  collapsed before the first failure, and the third after waits of 1.76 s (kill) and 1.57 s (stalled disk).
  Under half the cores were busy and nodes complained of unread responses, which points to the client.
  So the race says nothing about peak load.
