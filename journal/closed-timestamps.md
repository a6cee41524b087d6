# Closed timestamps

## The problem

A feed's mark says that everything committed by some time has been delivered. So each range must be able to promise that nothing more will commit at or before a time,
even when it is idle, and through failovers and splits. Writes already had timestamps, for transactions. Nothing closed one, and a client's write could be stamped below
what that client had just read in another range.

## Where time is closed

| Option | Verdict |
|---|---|
| The holder closes time by its own clock, outside the log | It needs a new rule for leases, and makes safety depend on clocks. The model has a counterexample. Not built |
| The backup's cut, once a second | It stalls all writes for a round trip, and logs an entry in every range. Not built |
| **Entries that are logged anyway** | Writes, renewals and acquisitions carry a timestamp and a closed timestamp. That is about 10 bytes on a renewal, and no new entry or sync |

An idle range renews every 5 s, so marks trail by that and a little more. A feed that needs less, or that is waiting for its first mark, has holders renew early.
All feeds together get 2,000 such renewals a second on a node, and a tenth of that while it is busy.

Acquisitions carry a timestamp too. Otherwise a lease that moved would close nothing until its first renewal, which could add 5 s.

A write is stamped while it is evaluated, off the loop, and a renewal is stamped on the loop. So a renewal could overtake a write with a lower timestamp. Stamping writes again
as they apply would not do, because a transaction's vote already contains its time. Instead a renewal takes a timestamp only while no write is on its way to the log, and
applying refuses any write that is not above the range's time. That second rule alone makes a mark safe.

## A wrong first design: closed means applied

At first the closed timestamp was not logged. It was the range's time, or just below its oldest open part. While writing the simulation's consumer I saw what that misses.
A write applies on the loop before the engine has it, and reads do not wait for it, since it has not been acknowledged. A consumer could take its first mark, scan the keys,
and miss a write that was below the mark and so not in the feed either. The model has no engine, and could not have shown this.

| Fix | Verdict |
|---|---|
| Reads wait for every applied write | It slows reads of busy ranges, for the sake of feeds |
| A node holds its closed timestamps back until its own engine has caught up | A follower does not know about the holder's engine |
| **The holder logs only what its engine has** | A queue of 16 bytes for each write in flight, and 0.15% of a node's CPU |

With the rule taken out, 20 random seeds pass, and the script `feed_first_mark_waits_for_engine` fails.

## Clocks

Each response has a timestamp, and a router sends the highest that it has seen with each write. It is in the request and not in the frame, so forwarding,
transactions and plain gRPC callers need nothing more. One that is over 10 s ahead is refused. That limit does not move with what callers have written,
or one caller could raise it by 10 s with every write.

[Transactions](transactions.md) chose a clock for each range. That is safe, but after the cluster's clocks have been an hour ahead, every range's time would stand still for an hour, and marks with it.
So a node also has a clock, which goes on from the highest *committed* timestamp at half speed, until the real time catches up. A node that is cut off still cannot spread a wrong time.
My first sketch added 50 ms on each tick of 100 ms. Nodes whose ticks are out of step would then have raised each other faster than real time, so the clock is an offset from the monotonic clock.

## What the checks catch

A mark waits for the slowest range, which hides a range that closes too much. Closing above an open part, and an acquisition that ignores inherited parts, both passed 20 seeds and every script.
The simulation now samples each replica's closed timestamp, and they fail 10 and 7 of 20 seeds.

Ignoring a client's timestamp still passes the simulation, even with clocks that jump, because nodes agree on the time more quickly than a client can cross between them. A test on real nodes covers that.
