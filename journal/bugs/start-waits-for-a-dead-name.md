# A start waited 22 s for a dead peer's name

**Found by** an independent test of the fixes to the core, by a model.

## How it showed

A region was lost together with the name servers for its nodes. One of the three nodes that were left restarted, and no range had a lease for 22 s,
in four restarts of four. It had taken under 2 s before [the wait for slow witnesses](slow-witness-is-passed-over.md) was added.

## Cause

A starting node waits until an attempt to connect to each peer has ended. An attempt began with a lookup that had no deadline but the resolver's, and a
new process remembers no address. That cost had been written down, and not compared with the promise of 10 s.

## Fix

An attempt gives the lookup 3 s, and then its usual 3 s to connect, during which the lookup goes on. That outlasts one silent name server, which costs 5 s. The
same case then had every lease after 4.9 s.

## Cost

A witness whose name takes over 6 s to resolve counts as out of reach. A system range that needs the starting node still waits longer than 3 s.

## Test

`TestAPeerWhoseNameGetsNoAnswerIsTriedWithinTheTimeForALease` in `internal/net/transport`.
