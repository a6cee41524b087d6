# A hold that had expired declined a debit

**Found by** an independent check of recorded requests, by a model.

## How it showed

A hold of 20 ms took 300 ms to replicate. A debit that was sent after its expiry was declined for good because of it. Voids that were sent after the expiry succeeded.

## Cause

Expired holds are found by a read, which does not see writes in flight. The debit is evaluated on top of those writes.

## Fix

A call refuses for lack of money only if it has looked for expired holds after a write of its own has returned. Every hold from before the call is visible by then. So the first attempt of a post, a hold or a transfer in an account that has had holds records no decline,
`PostAll` begins with a write if it has floors, and a close tries twice. A void reads its hold and the clock in one request.

| Other option | Fault |
|---|---|
| A condition that no hold has been placed since the read | It would always fail in a busy account |
| A condition that no key is due before the read's time | It would step over the deleted key of every past hold inside a write, and a commuting part cannot have it |

## Cost

A decline in such an account takes one more write and one more read. A debit that succeeds costs what it did.

## Tests

`TestAHoldThatExpiresBeforeReadsSeeItStopsNothing`, for six kinds of call.
