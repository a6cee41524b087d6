# The page for missing leases was wrong both ways

**Found by** an independent test of the etcd API and the monitoring, by a model.

## How it showed

Three nodes of nine died, and nine ranges lost their majority. `RangesWithoutLease` fired, and cleared when the rebuild of the
other ranges began: it was off at 70 of 81 looks, with those nine still dead. It also fired when one link was cut, or a region was
isolated, while every range was served.

## Cause

The rule believed a node's count of gaps if, and only if, the node had caught up. One learner that waits for a snapshot clears
that for its whole node. And a replica that is cut off from its holder has caught up, as far as anyone that it hears can say.

## Fix

No node can tell dead peers from peers behind a cut. Prometheus can, since it scrapes both sides. So each node exports
`lease_coverage`: over the leases that it serves, the sum of a hash of the range's end less a hash of its start. The nodes' sums
cancel to 1 when the leases cover every key, with no need to know how many ranges there are. The rule pages for a gap unless they
did so at some time during it. It also pages when five nodes are down and keys have gone uncovered for a minute, since a range that
has lost every replica has nobody to report it.

| Not chosen | Why |
|---|---|
| Believe every node that is ready | A cut link still pages, and with three nodes of five dead none is ready |
| Followers tell a candidate that they hear the holder | A new message in every failover, and no help where the candidate hears none of them |
| Page on the sum alone | Nodes are not scraped at one instant, so any lease on the move spoils it |

## Cost

A scrape hashes two keys for each lease, which was not measured. A false page is still possible if a link is cut and some lease moves
between two nodes' scrapes at every look for 10 s. A gap that only unready nodes see, while others are ready, pages after a minute.

## Test

The first six cases of `deploy/alerts_test.yml`, and `TestCoverageAddsUpToOneOnlyWhenEveryRangeIsServed` in `web`. With real
nodes and Prometheus, the page was off at 0 of 81 looks during the rebuild, and neither the cut nor the isolation fired it throughout.
