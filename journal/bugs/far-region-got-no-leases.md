# A region over 300 ms away never got its leases

**Found by** a study of public reports of other systems' bugs, by a model.

## How it showed

With round trips of 320 and 310 ms to the west, its leases never came home after its node restarted, and nothing said why.

## Cause

A peer whose latest round trip took 300 ms was given no leases for 2 s, since its frames were probably in a queue. A far peer's every round trip
takes that long. Its clock was never judged either, for the same reason.

## Fix

A peer that has been that slow for 10 s, with no break of 2 s, is taken to be far away. Only 400 ms is then too slow, for its leases and for
reading its clock. Nothing changes for a peer that is slow for less long.

Comparing with the link's best round trip was not used, since a route can get longer while both nodes run.

Past 400 ms a holder's vouching runs out before it can be renewed, so such a node still holds no leases. Its peers log that it is heard too late.

## Cost

A far node waits about 12 s for its leases, where a near one waits 2 s. A node whose link stays congested at 300 to 400 ms now gets leases too.
A far clock is read with an error of up to 200 ms, and not 150, if all the delay is one way. Such a link was not tested with skewed clocks.

## Test

`TestAPeerThatStaysSlowIsFarAndGetsLeases` in `internal/rules/health`, and `TestLeasesReturnToAFarRegion` in `test/faults`.
