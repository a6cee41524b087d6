# The road to full size

## The problem

The customer needs 400,000 requests a second from 90 two-core machines, with room to lose a
region. Nine such machines answered about 130,000 a second when saturated, which is three times
their share. The guess was that 90 would do the same each.

They did not. A node then has 20 peers and not 8, so the same messages are spread over more and
smaller frames. On these virtual machines each packet is dear: the tunnel that carried them took
0.4 to 0.55 core beside the store, and up to a tenth of the CPU was withheld by the host.

All runs used TLS from 27 machines on, round trips of 30, 75 and 45 ms, 1,333 or more leases a
node and an empty store. Each figure is one run. No answer was wrong in any.

## What broke, in order

| Machines | Offered, `day` | What happened | Change |
|---|---|---|---|
| 27 × 2 cores | 120,000 | One client fell to 93 answers a second, and stayed there | Its readers were queued for a lock behind 100,000 callers, and a sweep that held it most of the time. Callers now go in by batches, and sweeps by slices |
| 27 × 2 | 120,000 | The nodes were saturated: 92,000 requests failed | The round grows from 3 to 15 ms while the loop wakes late. The farthest follower waits for the beat |
| 27 × 2 | 120,000 | None failed, with balance p99 of 230 to 850 ms. A second run on the same data failed 21,000, at the hottest nodes | Yielding every 250 µs had left readers almost no CPU beside a compaction. They now share 20 ms |
| 82 × 2 | 400,000 | 224,000 a second answered. Round trips passed 600 ms, so peers took each other for failed | A starved loop now refuses requests: 298,000 answered. Some nodes still lost leases |

Leaving the farthest follower until the beat had been rejected on paper, for fear that one failure
would slow writes. That was wrong: of the three nearer followers only two are needed.

## What was left after the first attempt

The profile of a saturated two-core node is flat:

| | Share of the store's CPU |
|---|---|
| Applying writes, of which memtable inserts are a third | 21% |
| Sockets, TLS and gRPC | about 20% |
| The loop: Raft, frames and the keeper | 15% |
| Reads | 14% |
| Flushes and compactions | 9% |
| Garbage collection | 6% |

No one change would close the gap. The next to try are fewer peers for each node, and a second
lane that applies a holder's own writes ahead of its followers' work.

**A lost region was not solved at this size.** On 76 four-core machines at 400,000 a second, a crash
cost 1.4 s and a frozen disk 1.2 s. When a region was cut off, most nodes saw all their ranges leased
again within 4.4 s. But requests went on timing out at 10 s, during the cut and for the 35 s that the
run lasted after the heal, and some nodes kept being taken for failed. On 82 two-core machines at
150,000 a second the same fault overloaded the cluster until the load ended. Two things probably add
up, and neither has been shown: with three replicas left, any one strained node refuses or delays
every write of its ranges; and returning nodes catch up as fast as they can, at the same priority as
requests.

**A thousand nodes did not start.** With 1,005 waiting, `init` never finished gathering, because the three
nodes that all the others named answered each hello with a sorted list of every caller. With that fixed
it wrote 1.3 million ranges in about two minutes. But 15 nodes shared each four-core machine, about twice what they
need when idle, and the first elections saturated it. Round trips passed 400 ms, leaders stepped down, and the
elections began again, for the ten minutes that it was left. The keeper limits the elections that it starts in one
turn, and not those that are under way, and nothing slows it while the loop is starved. That was the first guess, and it was wrong.

## The second attempt

[Recovering from an overload](recovering-from-overload.md), [more threads](threads.md), [fewer peers](replica-layout.md#a-window-of-three)
and [cheaper writes](cheaper-writes.md) came between the two. On 26 two-core machines at 4,430 requests a second each, the p99 of
balances fell from 230 to 850 ms to 33 to 60 ms. Ninety answered 98% of 400,000 a second, where 82 had answered 75%.

What stops them now is not the average. A node used 0.7 core at 200,000 a second and 0.8 at 400,000, since rounds grow to fill
what there is. The tunnel took 0.35 and the host withheld up to 0.3. The requests that time out are those of the hottest merchants,
who each bring one node 7,500 a second on top of its share, and those of the few slowest machines.

**A thousand nodes** hit two more things that grew with the cluster. The nodes named in `--join` got 5,000 hellos a second, and now hold
each for up to 1.3 s. And each node that had promised asked 16 random others five times a second, which in time dials all of them. It
now asks four neighbours. With 188 cores in all, which is about what they need when idle, leases still came and went after three
minutes. With 340 they were all at home in two.

**A new client is slow there.** The directory is one range until it reaches 64 MB, and its holder serves every page. Fifteen clients that
started at once, all through the same node and at full load, lost requests for 10 to 20 s. One client took about 30 s to learn 1.3
million ranges. Caching pages on the nodes is the next thing to try.

## On one machine, before vouching

Ninety processes with 120,000 ranges on 30 shared cores took 32 s to start, and the system ranges got
their leases last, for a reason that was not found. Idle, each took 0.12 core and 112 MB, and together
they wrote 23,500 renewals a second.
