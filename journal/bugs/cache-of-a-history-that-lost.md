# Nodes of a history that lost kept its list of nodes and its policies

**Found by** an independent test of recovery, by a model, on real processes.

## How it showed

Two of five nodes saw drains and a new policy. A rolled-back node then formed a majority with the two that had missed those, and that history won the system ranges.
Through the first two, `node drain` timed out and `placement list` showed the lost policy, also after restarts. Ranges stayed under-replicated. No user data was lost.

## Cause

A tracker took in only versions above its own, and changed the list only if the stored version equalled its own. Nothing allowed for stored records that go back.

## Fix

- A tracker reads the whole list when the stored list does not end with its own latest record, at its start, and every 30 s. The last two catch histories that end alike.
- Where a cached record is not superseded, it stores the winner's again above both versions, so every cache follows by the usual rule.
  A node that only the lost history had is added, unless a recovery has gone on without it. A mark of `Lost` is carried over.
- Rules follow what is stored, to a lower version too. Their content is compared at the start and every 30 s.

Resetting the cached list was considered and not tried: gossip would bring the higher versions back, and the cache would forget IDs and bars.

The first attempt took in every record that it read. That gave a staging copy the addresses of production, and `TestAStagingCopyThatHasRunStaysApartFromProduction` failed.
Now only changed records are taken in, which `TestACopyDoesNotReadBackTheAddressesOfItsOriginal` checks.

## What is left

The winner can give out a node ID that the loser used, until a node of the loser has returned. The stored record then stands. [A later entry](forks-reuse-node-ids.md) deals with that.

## Cost

Each node reads the whole list, about 150 bytes a node, after each change to it, and the list and the rules every 30 s. That was not measured. No format changes.

## Tests

`TestACacheOfAHistoryThatLostFollowsTheWinner` and `TestBarsAndIDsOutlastTheirHistory` in `internal/cluster/membership`. Every case failed without the fix.
The case that showed the bug fails on real processes without it, and passes with it.
