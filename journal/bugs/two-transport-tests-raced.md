# Two tests of the transport failed now and then

**Found by** a full run of the checks, under the race detector.

## How they showed

Both failed in one run, after several that had passed. In 600 runs on busy cores, `TestOnlyThoseWhoInsistAreNotTurnedAway` failed 71 times, and
`TestNothingPassesBetweenTwoHistories` 6 times.

## Cause

Both were mistakes in the tests. The first took a reset for a connection that was still open, though a node that closes a socket with unread bytes resets it.
The second wrote a field that an earlier pair of nodes could still be reading.

## Fix

The first accepts a reset as well as an orderly end, and still fails if the connection stays open. The second sets the field before any node starts. Neither failed
in 600 more runs. The product is unchanged.
