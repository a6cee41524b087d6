# A feed took its first mark from a deposed leader

A checker outside the repository found trial balances that lacked acknowledged entries, just after a region had been cut off. That is a wrong answer.

## Cause

A trial balance is taken at a new feed's first mark. The feed asks each range's leader for its latest timestamp, and gives the highest as its first mark once every range has closed it.

A node answered if it believed that it led the range. A leader that is cut off from its peers goes on believing so after it has been replaced, and a consumer may still reach it.
If its last entry had closed its own timestamp, nothing more had to commit, so the mark came from before its successor's writes.

## Fix

Only a replica that holds the lease reports a closed timestamp to a feed that has had no mark.

| Build | Wrong trial balances, by the outside checker |
|---|---|
| Before the fix | 24 of 168, and 25 of 226 |
| Rejected: put the first mark one above the highest timestamp, in the hope that each range must then commit an entry | 25 of 662 |
| Only leaseholders report | 0 of 341 |

## Test

`TestFirstMarkIsNotFromADeposedLeader`, in the simulation, cuts off an idle holder, writes through its successor, and starts a feed of that key group with a route to the old holder.
Without the fix, the first mark is 6.1 s before the write.

The random seeds' feeds cover every key, so any range with a live leader raises their first mark. That hides the bug from them.

## A frozen machine

At first the fix judged the lease by the node's own clocks. A machine that was frozen with both of them passes that check for a moment after it thaws.
`TestFirstMarkIsNotFromAThawedLeader` got a first mark 6.2 s before an acknowledged write in that way.

So a holder now also has its lease confirmed by a peer's clock, as for an unstamped read, before it first reports to a new feed. The check begins after the subscription has arrived,
so the holder has every write that was acknowledged before the feed began. It delays the first mark by a round trip to the nearest peer, rounded up to the 40 ms between surveys.

A real read of each range would confirm the lease too. It was not built, because it would also read the disk, wait for transactions' locks and count as load.
The outside checker's figures above are from before this second check.
