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

## Three more, found by a later independent test, by a model

- **A transfer with ten payers whose holds had expired failed as overloaded.** The fix above caused that: each attempt freed only the leg that the store had named. Once any leg is short, every leg with a floor now ends its expired holds. `TestATransferFreesTheExpiredHoldsOfAllItsPayers` failed before this.
- **A hundred callers each ended the same 20,000 holds**, which took 35 s and delayed the range's other accounts. Within a `Ledger`, one call now ends a large page while the others wait and then read again. `TestCallsThatMeetTheSameExpiredHoldsEndThemOnce` failed before this.
- **A read that cannot write still waits for every open transfer**, if the account has an expired hold. That is open, with `read-waits-for-a-late-capture`. Both need the store to say whether a hold has an open capture without waiting for it. Giving up after a time was rejected, since a slow cluster would then show an expired hold as open.

**An unfinished fix for the late capture** is [a patch](../attempts/pending-puts.patch). A scan reports the keys that an open transaction will put, so such a hold counts as open and only a call
that needs its money waits. It also covers full disks and `PostAll`. The marked test passed with it once. One of its own tests fails, probably for its mock, and it has not run on real processes.
