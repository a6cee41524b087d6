# Three kinds of unfit holder keep their leases, or get them back (open)

The first has since been [fixed](../slow-machines.md).

**Found by** a model that read what [two](../bad-nodes.md#not-covered) [designs](../judged-by-work.md#not-covered) left uncovered, and tried each case in the simulation or a unit test. None was run on real processes, and no fix was attempted.

| Mark | How it shows | Cause | What fails its test outright |
|---|---|---|---|
| `slow-holder-keeps-its-leases` | A holder whose writes each take 300 ms to apply still has leases after 20 s, and a request waited 668 ms. With turns that are 100 ms late it keeps them too | Its heartbeats are timely, and it refuses nothing. To judge by the time to answer would take leases from the busiest node in every overload | It keeps them when writes take 1.5 s |
| `unfit-node-gets-leases-back` | A node on whose link requests queue only while it holds leases loses them in 2 s, and has them back within 40 s | It looks sound once they have left, and [leases must be home within 60 s](mended-node-refused-leases.md) | A spell of over 6 s |
| `busy-node-is-never-clogged` | No work gets through for ten minutes, and the node is not called clogged | A wait at a busy node counts as no evidence, or every overload would move leases | |

A starved holder does [shed its leases](../shedding.md#only-when-the-machine-is-at-fault), but 65 requests timed out first in one run of three. That is the first row at its worst. It has no test of its own.

**A case that held.** A holder that only its clients cannot reach keeps its leases, and they go round it. The script `router_partition` holds their waits to 700 ms.

**A wrong guess.** The second test first used a region with two nodes. The leases then stayed with the other one for the whole 40 s, so the node must be alone in its region for the bug to show that soon.

**Tests.** `TestAHolderThatIsSlowWithTimelyHeartbeatsGivesItsLeasesAway` and `TestANodeWhoseLinkSuitsOnlyAFollowerGetsNoLeaseBack` in the simulation, and `TestANodeThatIsAlwaysBusyCanBeFoundClogged` in `health`.
