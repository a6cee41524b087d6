# A recovery dated its loss too late

**Found by** an independent test of recovery, by a model.

## How it showed

All clocks were an hour ahead for 7 s. A later `recover` said that only writes after that hour could be lost, so the runbook repeated none of the lost payments.

## Cause

The time is worked out from the lease's expiration, which never falls while the holder stays the same.

## Fix

A holder flags an extension that ends before the lease's present expiration, and replicas then record its time beside the lease. That needs cluster version 4, since replicas must apply it alike.
A backup looked for request IDs that were dated ahead from the same wrong time on, and so could miss them. It uses the new one too.

The first fix only printed a time that is still to come as `any write`, and believed one that had passed. That rule stays, for a copy that last heard from its holder while the clocks were ahead. Such a copy has no other time, so the manual says that the time is by the nodes' clocks.

| Other way | Why not |
|---|---|
| Let the expiration fall | The simulation checks that it never does, and an acquisition compares the whole lease |
| Acquire the lease afresh | Every range would pause at once, just when the clocks are put right |

## Test

`TestACopyIsDatedByItsLastRenewal` in `internal/store`, and `TestAPlanDoesNotDateALossInTheFuture` in `internal/cli`.
