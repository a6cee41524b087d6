# Far regions gave up elections that were about to succeed

Found by an independent test of the core, by a model.

## How it showed

With regions 200 ms apart and syncs of 80 ms, a system range had no lease for 3.4 to 5.7 s after its region was killed.

## Cause

An election had a fixed 400 ms, and the next in line waited a fixed 120 ms. Syncs counted only from 100 ms, and distance not at all.

## Fix

An election is given at least two round trips to the farthest voter that is heard, and four syncs. The next in line waits at least half such a trip and a sync. Peers report only slow syncs, so a node takes its own for theirs. Nothing changes for near regions with quick disks.
On real processes the longest gap in eight trials was then 2.0 s.

## Test

`bug_far_regions_fail_over.txt` in the simulation. With 200 ms it passed without the fix, so it uses longer trips.
