# Recovering from an overload that feeds itself

## The problem

Three runs had ended the same way. A region was cut off at full size, and the survivors stayed overloaded until the load
stopped. A thousand nodes never finished their first elections. Nothing was wrong in either, and nothing got better.

Each was reproduced small, with every node's counters read every 2 s. All figures are single runs.

| Rig | Before |
|---|---|
| Nine nodes on one core each, 24,000 requests a second, east cut off for 20 s | The cut cost 2.4 s, and the *heal* 6.8 s |
| 18 or 24 idle nodes with 1,333 leases each, on three cores in all | No leases after 50 s. Eighteen need only 1.9 cores once they have them |
| 26 two-core machines, 115,000 requests a second, east cut off for 30 s | 63% of the run's requests timed out, and 45 s after the heal it was no better |

There was no one cause. Every mechanism that repairs something did more work the later things were.

## A returning region

| Found | Change |
|---|---|
| Fourteen leaders each read entries back faster than the returning node could apply them. It dropped most, and they were read again | Each link has an allowance, which grows while the follower is at ease and stops while it is busy. A range that cannot commit without the follower is not paced |
| A leader could ping only all its followers, and did so for each returning node and each pre-vote | It pings one |
| A follower that is behind sees no live lease, so it campaigned, 1,000 times a second a node | A ping says how far the range has committed. A follower that lacks that cannot win, and does not try |

The first two took the heal on the first rig from 6.8 s to 0.9 s.

**A wrong turn:** catching up also paused while the *leader* was busy. But it was busy with the leases that were waiting to
go home, so they never went. It now only slows down.

## Elections

The first guess was that elections cost too much, and only had to be rationed. That changed nothing: the 24 nodes logged
14,098 changes in peers' health, against 14,585. Nor did 8 peers in place of 20 get them started.

The profile showed the keeper, not Raft. Every peer that came or went had thousands of replicas decided again, at about
10 µs each with a cold cache, and every rationed campaign was decided again on each beat.

| Added, on 18 nodes | Result |
|---|---|
| Refused campaigns wait in a queue, and news of peers gathers and touches only the replicas that it concerns | Still no leases: leaders stepped down as fast as they were elected |
| A node whose round trips to most peers are inflated waits up to 1 s longer for all of them | Every lease at home in 48 s, with 5 step-downs on the node watched, against 1,087 |

A node to which most peers seem slow is the likelier to be slow itself. No heartbeat or promise rests on that patience, so
it costs time only. It follows the lag over about a second, so that one hiccup does not slow the next failover.

**Patience had a cost that an hour of `verify` found.** Twice a system range went without a lease for over 3 s, after its holder lost
power beside a successor on a slow link. By the logs the successor came and went for its peers for seconds. Its own patience
would have shown it a majority throughout, so that it went on campaigning. It may now not lead a system range on patience alone. In 28
rounds of those two faults, the three longest gaps fell from 2.7, 2.6 and 2.4 s to 2.1, 1.7 and 1.1 s. Neither run broke the limit,
so that supports the explanation and does not prove it.

Elections are halved only if some were started in the last beat. Otherwise a lag from requests would leave the allowance
at its least just when a node fails.

## Requests

On the 26 machines round trips stayed at 300 to 400 ms, which is too slow for vouching. So nodes served nothing, at full CPU.

| Step | Timed out |
|---|---|
| The above, but for the last row of the first table | 63% |
| Parked requests are not routed again on each beat: 25,000 took the whole beat. Lag sheds requests, and elections come before them. Every retry needs credit | 8% |
| The applier's wait sheds requests too. A holder stops at 16 MiB of backlog, where it had gone on past the point at which it dropped others' entries. Credit is kept for each node | 1.2% |

Retries after a redirect or a silence had been free, "since a failover needs them all at once". With 600,000 requests
waiting they were the load. They now have a reserve that is large enough for a failover, and no more.

## A flood

Nine two-core machines carried 40,000 requests a second, and more was added for 10 s.

| | Offered in all | Leases given up, of 12,000 | Back to normal after it |
|---|---|---|---|
| Nodes refuse | 370,000 | About half | 16 s |
| Clients also hold new requests back from a node that refuses most | 280,000 | About 2% | 4 to 6 s |
| Followers drop entries at 96 MiB, not 32. Not kept | 280,000 | About 3% | The same |

The first two rows differ in load as well. Refusing 28,000 requests a second is itself all of such a node's CPU.

**That change had a bug,** which only real partitions showed. Copies of slow requests drew on the same credit, so a node that
was cut off looked overloaded, and requests waited for credit that only its results could earn. A 6 s partition cost 8 to
19 s. Copies now have their own credit, and a debt to a node that is no longer the holder becomes an ordinary retry. The
same partitions then cost 2.0 and 2.7 s.

## What is left

- On nine nodes with CPU to spare, a region's cut now costs 3.0 to 3.1 s, where it cost 2.3 to 2.7 s (three runs each, alternately),
  although leases come back 0.5 s sooner. The cause was in forwarding, and [client routing](client-routing.md#a-region-that-is-cut-off) has the fix.
- At three times their capacity, two-core machines still lost about 2% of their leases. That was blamed on the two seconds before
  shedding bites, wrongly: see [refusing requests](refusing-requests.md).
- With a region lost, each range needs all three of its replicas, so the slowest machine fails its share of requests.
- The simulation has no model of CPU, so it runs none of the shedding. Unit tests and real processes do.
- A load generator with 200,000 goroutines spends 45% of its CPU collecting garbage, and after a pause of 5 s took 15 s or more to
  catch up, at 60% of its capacity. Twice that looked like a cluster that had not recovered.
