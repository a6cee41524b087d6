# One cut link, or one full node, hung every new feed

**Found by** two independent tests of the clients, by models.

## How it showed

- The link was cut between a leaseholder and a node with no replica of its range. That node went on serving puts by a detour, but its watches, feeds and trial balances gave neither an answer nor an error.
- One client opened 750 feeds on one range. 682 worked, and the rest hung.

## Cause

Only a leaseholder may answer for a feed's first mark. A feed called each node directly, and took every failure for one that would pass.

## Fix

After a call to a node fails, every other call goes through a node that has answered this feed. That node checks the caller's rights, and passes the call on. It echoes the header that asked for this, since a node of 0.3 would answer for itself, and its gaps would be taken for the other node's.

Failing as unavailable would have been simpler, but the Go client and `backup --follow` have no other node to try: they gather their feeds themselves.

A node with no room for another feed now says so with a status of its own. A feed that has delivered nothing ends with that after 5 s. One that is running still waits, since its consumer would gain nothing by starting again.

**What is left.** No caller has a share of that room, so one client can take it all.

## Tests

`internal/gateway/follow/follow_test.go`, and `TestARelayedFeedIsHeldToItsCallersRights` in `internal/node`.
