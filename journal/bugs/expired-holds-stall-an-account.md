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

What is left is open as `read-after-many-expiries`. `TestAReadWaitsForNoMoreWritesAfterMoreExpiries` shows it by counting the read's writes, and fails outright if there is more than one for each hundred holds.

| Way to answer sooner | Fault |
|---|---|
| End one page, and subtract the rest | A clock that steps back would open those holds again. That is a wrong answer in place of a slow one |
| One write of the latest time shown, which captures test | Release 0.3's captures would not test it. It must also be lowered after a clock has been far ahead, and the read must still add up every expired hold |

A read that times out keeps what it has recorded, so its repeat is shorter.

## Three more, found by a later independent test, by a model

- **A transfer with ten payers whose holds had expired failed as overloaded.** The fix above caused that: each attempt freed only the leg that the store had named. Once any leg is short, every leg with a floor now ends its expired holds. `TestATransferFreesTheExpiredHoldsOfAllItsPayers` failed before this.
- **A hundred callers each ended the same 20,000 holds**, which took 35 s and delayed the range's other accounts. Within a `Ledger`, one call now ends a large page while the others wait and then read again. `TestCallsThatMeetTheSameExpiredHoldsEndThemOnce` failed before this.
- **A read that could not write waited for every open transfer**, if the account had an expired hold. The store now [reports open captures](a-read-waited-for-a-late-capture.md).
