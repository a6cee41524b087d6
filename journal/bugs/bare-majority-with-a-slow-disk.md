# A bare majority with one slow disk waited out an election that was already lost

**Found by** an independent check of clients' records, by a model. **Fixed for user ranges; open for system ranges.**

**How it showed.** With two nodes of five dead and syncs of 850 ms on a survivor, user ranges had no lease for 11.6 s, and system ranges for 8 to 13 s. No answer was wrong.

**Cause.** The slow node stood without a pre-vote, with a short log. A replica that refuses such a candidate is meant to hold back for 100 ms only.
It took back its restraint, but not the time from which slow disks are given four syncs more, and so waited 3.8 s.

**Fix.** It takes back both. That time is used only while the range has a pace. On real processes, in one run, the gaps were 8.2 s for user ranges
and 9.9 s for system ranges. In 32 simulated runs at 850 ms the longest was 9.9 s, so there is no margin. Before the fix, only some runs went over 10 s, so one run proves little.

**Test.** `TestUserRangesFailOverInTimeToABareMajorityWithOneSlowDisk`, whose seed 6 fails without the fix.

**What failed.** Spacing the candidates' turns by one sync more made it worse: up to 16.8 s in the simulation, and 12.4 s for user ranges on real processes.
Always asking for a pre-vote while disks are slow left the worst case at 850 ms as it was, and slowed the usual one.

| Longest with no lease | Before the fix | With the pace added |
|---|---|---|
| User ranges, three runs on node processes | 4.8, 4.8 and 11.7 s | 5.7, 12.5 and 12.7 s |
| System ranges, in those runs | 9.1, 13.3 and 13.5 s | 9.1, 14.2 and 15.3 s |
| User ranges, eight seeds of the simulation | 6.4 to 8.2 s | 7.2 to 8.2 s |

**Cost.** None was measured. If the refused candidate can win without this replica, the replica's campaign may now interrupt its slow election.

**Still open.** An election and an acquisition take more syncs than fit in 3 s, as with [a majority of very slow disks](majority-of-very-slow-disks.md).
`TestSystemRangesHaveLeasesWhileABareMajorityNeedsASlowDisk` is marked with that name.
