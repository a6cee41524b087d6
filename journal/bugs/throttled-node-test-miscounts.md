# The test of a throttled node counted other nodes' moves

**Found by** continuous integration, in one run after many that had passed.

## How it showed

`TestThrottledNodeGivesItsLeasesAway` failed with "after 10s: 1 leases have not left the throttled node". Twenty more runs all passed,
but took from 4.9 to 9.2 s of their 10.

## Cause

The first guess was a move that the slow node had called off, after which a lease stays for 5 s. The node does call off up to 93 moves of 100,
since it wakes after their deadline. But in nine traced runs it never took one of those leases back: each target had won already.

The traces showed the count fall to a few at about 5.5 s, and then swing between 1 and 7 for up to three seconds. The test subtracted the other
nodes' counts from the number of ranges, so a lease that was on its way between two *healthy* nodes counted as held by the throttled one. The
two that are left in its region even out their shares for some seconds, with a move in flight nearly all the time.

## Fix

The test was wrong, and the store is unchanged. Once `status` names the node, the test now gathers the ranges that the other nodes list, and each
must be seen within the same 10 s of the fault. The fault, the load and the limit are the same. It is stricter in three ways: it covers the system
ranges, a lease that two nodes list in turn can no longer stand in for another, and the node may not acquire any lease in the 10 s that follow.

An independent review, by a model, agreed that the old test was wrong. It found that the new one would miss a lease which was taken back just after it had been
seen elsewhere, so the test looks for every range a second time.

Twenty runs of the new test on the same build all passed, in 4.9 to 6.2 s. Both series shared ten cores with other clusters.
