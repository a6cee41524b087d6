# A check that a recovery interrupted called a sound merchant damaged

**Found by** an independent test of the ledger, by a model.

## How it showed

A merchant's key group was recovered while `Audit` ran. It reported that an entry was missing, and a `Reconcile` straight afterwards passed. The check after one recovery did the same if a second came during it.

## Cause

An audit keeps the head that it read first, and never asked whether the group had been rebuilt since.

## Fix

Before it reports damage, an audit compares the group's lease sequence with the one at its start. After a leap, `Reconcile` and `Audit` return `client.ErrUnavailable`, and the check that posts wait for starts again.
`Audit` cannot start again by itself, since it has shown its caller entries that may be lost.

## Cost

One more read before a report of damage.

## Test

`TestACheckThatARecoveryInterruptsFindsNoDamage` in `ledger`. The finder's case passes on real processes.
