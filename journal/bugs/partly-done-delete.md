# A delete that was partly done said that nothing had happened

**Found by** a review of the journal and documents, by a model.

## How it showed

`Client.DeleteRange` covered two ranges, and the second had lost its majority. The first range's keys were gone, and the error matched
`ErrUnavailable`, which means no effect. `leasekeeper delete` exited 1.

## Cause

The call wrapped the error of its last step, which is true of that step alone.

## Fix

Once a key is gone, the error is a `*client.PartialError`. It matches `ErrOutcomeUnknown`, so a program that was written before it existed
treats it rightly, and the command exits 4. It does not unwrap to the step's error, or it would match both kinds.

The same was tried for the ledger's `PostAll`, and taken out. That call is safe to repeat, is documented to leave any first part posted after
any error, and its callers need to tell a full disk from a lost answer. `Archive` changes no answer. The ledger's table of errors now says
so of both. The fix costs nothing.

## Test

`TestADeleteThatIsPartlyDoneDoesNotSayThatNothingHappened` in `client`.
