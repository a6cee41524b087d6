# Leases stayed away from a healthy region that their holder could not reach

Found by an independent test of the core, by a model.

## How it showed

Central returned while its link to the east was down. With the west it was a majority, yet all 10 of its leases stayed in the east for the 120 s that were watched.

## Cause

A holder considered only targets that it heard, and never moved a lease to a worse region.

## Fix

The returning replica hears no leader, so it campaigns, which shows that it hears a quorum. A follower that refuses it already told the leader so. It now also names the candidate, if it would itself send the lease there.
After 5 s of that, a holder that cannot hear the candidate gives the lease to that follower. The follower catches the candidate up and passes the lease on, and for up to 20 s does not send it back. On real processes every lease was home at the first look, after 10 s.

The heartbeats' lists of suspects could have told the holder who hears whom, but idle nodes do not send those heartbeats.

## Tests

`bug_home_across_a_cut.txt` in the simulation, and `detour_test.go` in `internal/rules/keeper`.
