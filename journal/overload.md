# Keeping leases through an overload

## The problem

Nine two-core machines carried 25,000 requests a second, and a second generator added 155,000 for
8 s. Each node saw peers fall silent 11 to 19 times, leaders stepped down, up to 740 leases a node
changed hands, and one region was still failing requests 15 s after the burst.

## Causes

**Readers starved the loop.** A stream doubled its workers each millisecond that it had a backlog, up
to 64, so that a cache miss would hold nobody up. Go gives each busy goroutine 10 ms. On two cores a
heartbeat could wait hundreds of milliseconds at each of the goroutines that it passes through. Workers
now share 20 ms between them before they yield, and are added beyond two only while none finishes.

**Nothing slowed the leaders.** A node refused its own writes once its backlog was 32 MiB. But most of
a node's work is other leaders' writes, so the nodes with the most replicas refused everything while the
rest carried on.

| Option | Why not |
|---|---|
| Refuse when any replica has a backlog | One node that is catching up would stop writes to every range that it shares |
| Let followers drop appends | Renewals are behind those appends in the same log, so leases would lapse |
| Refuse when no majority is free of a backlog | Chosen. Dropping remains for a minority, at a higher mark |

With 20 peers and more clients that was not enough, and a starved loop now refuses requests too:
see [the road to full size](full-size.md). Later changes are in
[recovering from an overload](recovering-from-overload.md). The result below is from before those, with readers yielding
every 250 µs.

## Result

The same machines, with a burst of about 180,000 requests a second of profile `night` on top, of which
they answered about 20,000. It is a heavier burst than the first. One run:

| | |
|---|---|
| Peers that fell silent, leaders that stepped down | 0, 0 |
| Acquisitions, for splits and balance | 1 to 9 a node |
| Largest node | 708 MB |
| Back to normal, with the base load unchanged | 6 to 11 s after the burst |

Requests that are admitted during an overload still wait seconds, not milliseconds: the bounds are
sized for what one range is owed after a failover.
