# A candidate took the voters that it had just filled for absent

**Found by** the simulation, in one of 3,750 fresh seeds.

**How it showed.** A system range had no lease for over 3 s after an operator had confirmed a disk. Two of its five voters were gone. Two had skipped its split and had no replica, and one of those had rebooted.

**Cause.** The candidate sent both a snapshot. Each that landed started another campaign at once, so it made three in 33 ms. After four campaigns, a voter that has answered none counts as absent, and no answer could have come yet.
Without those two even the confirmed disk made no majority, so the candidate did not use the confirmation. It then backed off for 2.3 s.

**Fix.** A voter that has taken a snapshot counts as having answered, and the campaign that follows does not lengthen the backoff.

**Test.** The script `proof_voters_just_filled`, which fails without the fix.

**One more seed failed**, of 250 on a later build, through a fault in the simulation itself. It fixed a snapshot's duration when the snapshot began, so a throttle of five seconds
held one up for over a minute. A snapshot now speeds up when its link does.
