# Expired holds made reads and debits wait

**Found by** an independent test of the ledger, by a model.

## How it showed

After 60,000 holds had expired, a debit took 42 s, though the account had ample money. With one expired hold and an incoming transfer that was stuck on another range, reads of the account timed out.

## Cause

Every debit with a floor first ended all expired holds, 100 for each commit. A read that saw an expired hold read again without overtaking, in case a capture of it was open.

## Fix

A debit looks for expired holds only once it has broken its floor, which [it must do twice anyway](an-expired-hold-declines-a-debit.md). A capture or a void looks only at its own hold.
The holds are ended 2,000 at a time, and [a read ends them too](an-expired-hold-opens-again.md), by a write that waits only for their own captures.

## What is left

The first read after 60,000 expiries took 8 s, with five nodes on three busy cores. Later reads took 0.1 s.

## Tests

`TestADebitThatHasEnoughMoneyWaitsForNoExpiredHold` and `TestAReadOfAnAccountWithAnExpiredHoldWaitsForNoTransfer`.

What is left is open as `read-after-many-expiries`. `TestAReadWaitsForNoMoreWritesAfterMoreExpiries` shows it by counting the read's writes.
