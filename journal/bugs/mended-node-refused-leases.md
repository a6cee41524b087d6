# A node that had been mended refused leases for up to eight minutes

**Found by** a reading of the code against the promises, by a model. An independent test, by a model, then throttled a node four times, and it took leases again after 16, 31, 61 and 121 s.

## How it showed

A node that is slow, clogged or short of CPU takes no leases for 15 s, and each relapse doubled that. After the third spell the wait alone was 60 s, and after the sixth it was 8 minutes.
Leases must be home within 60 s of their nodes' becoming healthy.

## Cause

A throttled node looks healthy once it has no leases, so [the wait could not depend on its looks](../bad-nodes.md). It was given a long limit, and nobody compared that with the promise.

## Fix

The wait stops at 32 s, which is the limit that a node in a crash loop already had, for the same reason.

We thought of handing such a node a few leases on trial. The faults in question show only under most of its load, so a small trial would prove nothing.

## Cost

A node that stays bad now gets its leases back about every 40 s, where it came to get them every 8 minutes. Each time, its ranges are slow for the few seconds that its peers need to find it out. The `Degraded` alert names it, and draining it ends that.

## A wrong guess

An outside check had once reported leases home after 64.6 s, and we suspected this wait. Its log has no degraded node. The checker had not looked during those 64 s, and found every lease at home when it first did.

## Test

`TestANodeThatHasOftenRelapsedTakesLeasesInTimeForThemToBeHome` in `health`. The independent test's script now gives 16, 31, 33 and 33 s.
