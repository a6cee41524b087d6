# Recovery counted a copy that takes no part

**Found by** an independent test of the operator's tools, by a model.

## How it showed

Of five nodes, two lost their disks, and a third was started on a current copy of its directory. No range had a lease. Yet
`recover --lost 1,2 --confirm` exited 0 with "No range needs rebuilding".

## Cause

A copy waits until every peer has shown it to be current, and two never would. The plan took every node that answered for a voter.

## Fix

A node now reports that it is such a copy, and the plan does not count it while a silent node may be what it waits for.

That alone was tried first, in the hope that barring the lost nodes would release the copy. It turned the false success into a failure after 40 s, since
a copy writes nothing, and so cannot bar anyone. So `recover` refuses at once, names the node, and gives the two ways on: `--moved` if the copy is known to
be current, or else adding it to `--lost`. Only the operator can know which. The fix costs nothing.

## Test

`TestACopyThatWaitsForLostNodesIsNoVoterAndIsNamed` in `internal/ops/recovery`.
