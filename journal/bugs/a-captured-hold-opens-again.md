# A captured hold opened again after a recovery

**Found by** an independent test of recovery, by a model.

## How it showed

The payer lost a hold and its capture, and the payee kept its leg. The capture was repeated before the hold. The hold's repeat then opened it again, and a hold of 300 paid 600.

## Cause

The leg that mends a capture recorded the hold's end only if the hold was open.

## Fix

If the account has no trace of the hold, that leg writes both its end and its first answer. The amount is not known, so that answer matches any. A repeat of the hold gets `captured`.
Writing only the end would have cost every new hold a look for it, and release 0.3 would still have placed the hold. That release now gets a conflict, and reserves nothing.

If another capture has ended the hold since the recovery, the repeat reports damage, since the payer never agreed to both. If the hold has been voided or has expired, the leg is posted, since the payee has the money.

## Tests

`TestRepeatsAfterAnyRecoveryMakeEachPaymentOnce` and `TestALostLegThatCannotBePostedIsDamageAndNoRefusal`.
