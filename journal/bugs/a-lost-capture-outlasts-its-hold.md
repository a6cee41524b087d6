# A lost capture was refused once its hold had expired

**Found by** an independent test of recovery, by a model.

## How it showed

A recovery kept a hold and lost every leg of its capture. The hold's time passed during the outage, so the repeat got `hold-ended`, and the manual gave no way to pay the payee.

## Cause

Nothing in the cluster shows that the capture was ever acknowledged. Its repeat is the same call as a first capture that comes too late, which must be refused.

## Fix

Only the caller knows, so the manual now tells it to send a plain transfer with the capture's ID. `hold-ended` proves that no leg exists, since a capture with any leg left is mended whatever has become of its hold.
The shared ID lets only one of the two calls ever apply, and the capture's [recorded refusal](../ledger-final-answers.md) keeps its answer the same, so the whole procedure can be run again.

## Tests

`TestRepeatsAfterAnyRecoveryMakeEachPaymentOnce` lets the holds expire in half of its runs, and follows the manual twice. Before refusals were recorded, the second round got `conflict`.

The same procedure pays the capture of [a hold whose repeat was declined](repeated-holds-decline-each-other.md).
