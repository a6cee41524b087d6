# Ranges lack leases while a majority's syncs take a second or more

**Found by** a sweep of sync times in the simulation, by a model, after the fix for [slow disks everywhere](slow-disks-everywhere.md). **The lasting outage is fixed, and the gaps are still open.**

**How it shows.** With syncs of up to 820 ms on one node, a region, a majority or all nodes, no user range went 10 s without a lease, even if its holder then
failed. At 1 and 1.2 s system ranges went up to 7 s without one, and drafts of the fix had longer gaps there with other seeds. From 1.5 s, measured on a draft, system ranges
had no lease, and user ranges gaps of 10 to 24 s. An idle cluster with syncs of 720 ms also had gaps of 9 s for a user range and 6 s for a system range. No answer was wrong.
One slow disk does the same to [a bare majority](bare-majority-with-a-slow-disk.md).

**Cause.** A system lease is relied on for 1.5 s from its proposal, and takes one or two syncs to commit. An election and an acquisition take about six.
A first sync of 1.5 s also makes every leader resign, since nothing yet tells it from a stall.

## The fix

A system lease lasts four syncs of the quickest majority, if that is over its usual 2 s, and 8 s at most. These are from a minute of slow syncs on all nodes, with two seeds of the simulation.

| Syncs | Longest with no system lease, before | After |
|---|---|---|
| 1 s | 4.9 and 15.8 s, and none for nine tenths of the time | 0.7 and 1 s |
| 1.5 s | All of the minute | 10.9 and 12.5 s, at its start |
| 2 s | All of the minute | 12.9 and 15 s, at its start |

On real processes with syncs of 1.5 s, four looks after 30 s found no system lease before the fix, and all three after it.

A lease's length never falls within a tenure, and that caused two more changes. A follower now waits only for the usual length, since its grace already allows for the pace. Otherwise one slow spell would delay every later replacement of a stuck leader.
And a shorter renewal says when it was made, since the expiration less the length would be up to 6 s early. Only version 4 can log that, so leases grow only once the upgrade is final.
Letting the length fall was not chosen, since it changes how replicas apply a renewal. Acquiring afresh would cost a gap after every stall.

No takeover waits for a lease's length, so safety does not rest on any of this.

## What is left

**The first sync of 1.5 s costs the leases.** Until it ends, a node cannot tell it from a disk that has stopped, and a stopped disk must lose its system leases within 3 s. A leader could wait longer if its peers report the same stall. That was not tried.

**A failover cannot be quick.** The candidate and its voters must sync their votes, and then the acquisition, and each may first have to finish a sync that is under way.
That is two syncs in a row at the very least, and usually four to six. So no design that survives a power cut keeps 3 s with syncs of 1.5 s, and ours misses it from about 0.5 s.

## Tests

`TestSystemLeasesGrowWithThePaceOfTheDisks` and `TestALeaseThatSlowDisksHaveLengthenedIsStillDatedByItsLastRenewal` fail without the fix. The follower's shorter wait has no test of its own.
`TestSystemRangesHaveLeasesWhileAllSyncsTakeTwoSeconds` is still marked as `majority-of-very-slow-disks`.
