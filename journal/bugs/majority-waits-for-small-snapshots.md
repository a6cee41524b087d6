# A majority waited half a minute for snapshots of empty ranges

Found by an independent test of the core, by a model.

## How it showed

A node returned after its peers had dropped its log, while a region was down. Leases came back at 38 a second: 28 s for 900 empty ranges, with thousands of needless elections.

## Cause

At most four snapshots went to a peer at once, though a small one only waits for round trips and a shared flush. A leader that had waited 3 s stepped down as stuck, and lost its place in the queue.

## Fix

Up to 24 urgent snapshots of at most 1 MiB go to a peer at once, if its link has been quick. A leader stays while its snapshot is queued on such a link. The 900 ranges then took 4.2 s, in one run.

## What remains

A voter can acknowledge nothing until it has its range. A thousand full ranges are 64 GiB, which is 55 s at 10 Gbit/s, so they cannot all be back in 10 s. Many thousands of small ones take longer than that limit too.
A voter that kept only a log until its snapshot came would avoid the wait. That was not built, and acknowledged writes would then rest on two full copies. The mark is `majority-needs-snapshots`.

## Tests

`bug_majority_needs_many_snapshots.txt` in the simulation, and `TestLeader` in `internal/rules/keeper`.
