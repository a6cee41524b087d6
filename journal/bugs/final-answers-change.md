# A transfer's final answer could change

**Found by** an independent test of the ledger, by a model.

## How it showed

A transfer with its payee first was declined for the payer's floor. The same ID then debited that payer for another payee, and the first transfer was `declined` in one order of its legs and `conflict` in the other.
A capture that got `hold-ended` later got `closed` or `conflict`, and a transfer that got `closed` later got `conflict`.

## Cause

A decline was recorded in the first leg's account alone. The other refusals were recorded nowhere.

## Fix

[Every refusal is recorded in all of the transfer's accounts](../ledger-final-answers.md). A decline that release 0.3 recorded in one account outranks a conflict in another, in any order of the legs.
The same search found that a transfer which had lost a leg in a recovery got the final `closed` if that account had since been closed, though its other legs stood. That is now reported as damage.

## Tests

`TestEveryAnswerIsThatOfASequentialModel`, and those of `ledger/settlement_test.go`.

## A later test

An independent test of this change, by a model, found that one leg which could not be posted again kept the transfer's other lost legs from being posted, and that a lost leg was posted to an account which had been opened again in another currency.
The other legs are now posted first, and the currencies are checked. It also showed that holds which are repeated with their floors decline each other, so the manual now says to leave floors out.

A test of that change, by a model, found that a transfer with a dozen blocked legs was called overloaded, and its other legs stayed unposted. Each transaction finds one blocked leg, and the call had ten attempts in all. Each blocked leg now adds to them. `TestAnyNumberOfBlockedLegsHoldUpNoOther` shows it.
