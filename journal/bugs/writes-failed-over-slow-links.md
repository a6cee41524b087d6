# Writes failed over round trips of 350 ms

**Found by** an independent test of the core, by a model.

## How it showed

At 6117f8f, with round trips of 310 to 355 ms and every node restarted, all writes were refused as "in the future" after 11 minutes.
That refusal had gone when the finder's script was run again, and the script failed in a worse way: 13 of 15 puts timed out, and
no range at all had a lease. An independent check of clients' recorded requests found that outage too, with one holder's messages
delayed by 200 ms.

## Cause

The first: a range's time came from its log, and advanced only while the holder could compare clocks, which it cannot over such links.
Holders now evaluate writes by the node's own idea of the cluster's time, which runs on regardless.

The second came with quick heartbeats. A node that is sent requests gets promises of 250 ms, and relies on 211 ms of each, counted from
when it sent the heartbeat. Over a longer round trip every promise had run out before it arrived. So the first request took all ranges
down, until requests had stopped for 10 s. The simulation's script for slow links did not keep up any traffic for long enough.

The script steps every wall clock to make the minutes pass, and that step was suspected first. A simulated step did no harm, and
plain puts with no step and no restart showed the same outage.

## Fix

A promise lasts for the peer's timeout or two round trips, whichever is longer. The rules for safety already allow any length up to 1 s.

## Cost

None below a round trip of 125 ms. Above it, a successor may wait longer for a dead holder's promises: 300 ms for 250 at a round trip
of 150 ms, most of which its election takes anyway. Not measured.

## Test

The simulation's `bug_busy_over_slow_links.txt`. On real nodes all 15 puts then succeeded. With a holder delayed by 200 or 300 ms, or
regions up to 280 ms apart, no request failed in 75 s. Those runs were on a busy machine, where late heartbeats lengthen promises
and can hide the bug, so the simulation is the better evidence.
