# A hold that a recovery had lost could not be repeated

**Found by** an independent test of recovery, by a model.

## How it showed

An account went back in a recovery, and its archive did not. The repeat of a lost capture got `hold-ended: already captured`, so the payee was never paid, and `reconcile` passed. The repeat of an open hold was answered as expired, and reserved nothing.

## Cause

A hold's first answer and its end are stored like declines. After a recovery, an archived receipt counts only if its entry bears it out, but an archived decline always counts, since that keeps an answer final and moves no money. A hold's records do stand for money.

## Fix

Such a record counts only if the account's chain of lists has its ID. Every refused ID is listed before it leaves the group, and the group names the last list, so the chain goes back with the account. That needs no new format, and covers what 0.3 archived.

| Other option | Fault |
|---|---|
| Void the unlisted records in the check, and no more | A copy from the lost history can arrive after the check |
| Have a capture's record name its entry | Records of 0.3 name none, and nor does a hold that is open or voided |

The check does void them, but only to spare each repeat a search of the whole chain.

The model test found one more bug here. A `Ledger` that remembered an account as having had a hold failed its next hold as `overloaded`, once the account had gone back to before its first. Each attempt now looks at that again.

## Cost

After a recovery or a restore, a call about an archived hold reads the lists back to that hold. The check keeps 8 bytes in memory for each archived record of a hold.

## Tests

`TestRepeatsAfterAnyRecoveryMakeEachPaymentOnce` takes any of three accounts and their archives back, each to a moment of its own, and repeats the calls in any order. 35 of its 80 seeds failed before this fix and [the next](a-captured-hold-opens-again.md). 2,000 passed after them.
