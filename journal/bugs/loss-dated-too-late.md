# A recovery dated its loss too late

**Found by** an independent test of recovery, by a model. It is open in part, as `loss-dated-too-late`.

## How it showed

All clocks were an hour ahead for 7 s. A later `recover` said that only writes after that hour could be lost, so the runbook repeated none of the lost payments.

## Cause

The time is worked out from the lease's expiration, which never falls while the holder stays the same.

## Fix

A time that is still to come is printed as `any write`. One that has passed by the time of the recovery is still believed.

Letting the expiration fall was not tried, since replicas must apply renewals alike and backups choose request IDs by it. The likely fix is for a holder to acquire afresh when it finds its expiration far ahead of its clock.

## Test

`TestAPlanDoesNotDateALossInTheFuture` in `internal/cli`, and the marked `TestACopyIsDatedByItsLastRenewal` in `internal/store/lifecycle`.
