# Repeated holds declined each other, and a capture was never paid

**Found by** an independent test of recovery, by a model.

## How it showed

A recovery lost two holds that had never been open together. They were repeated with their floors, and the second was declined. Its capture then got `not-found`, which tells the caller to repeat it after the hold. It got that for ever, and the payee was not paid.

## Cause

A capture or a void looked only for a hold's end. A declined hold has none, so it passed for one that had yet to arrive.

## Fix

Both now get `hold-ended`, which is final and is recorded like a capture's other obstacles. So the [procedure for a lost capture](a-lost-capture-outlasts-its-hold.md) covers the case, and pays once.

The decline itself cannot be prevented. An account that has lost both holds has the same keys as one that never had them, and gets the same calls, and there the floor must decline the second. Only the caller knows better, and says so by leaving the floor out. Paying the capture of a declined hold was rejected for the same reason.

A hold's first answer is a digest of its amount, which a void does not know. A second note for each decline would have missed those of 0.3. So a hold counts as declined if it has a first answer, and after that has neither its key nor an end.

## Cost

Such a call exits with 3 where it exited with 1, and makes four more reads. One for an unknown hold makes one more.

## Tests

`TestHoldsThatDeclineEachOtherAfterARecoveryLeaveNoCaptureUnpaid` failed before the fix. `TestAHoldThatIsPlacedDuringItsVoidIsNotTakenForDeclined` guards the order of the reads. The sequential model and `TestNothingSpendsWhatIsHeld` had expected `not-found`.
