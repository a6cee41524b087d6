# Large entries crawled to a peer that was over 250 ms away

**Found by** an independent check of clients' records, by a model.

## How it showed

With west 280 ms from the other regions and no fault, one batch of 2 MB to a west merchant failed at 15 s, and its range had no lease for 10 s.
After twenty puts of 1 MiB in east, losing east left that range with no lease for 24 to 27 s, since west's replica was far behind. At 360 ms, plain ledger traffic of 3,000 requests a second
left west so far behind that losing east cost 11 s. No answer was wrong.

## Cause

The window for large entries shrank whenever a round trip took over 250 ms, so on a longer link it stayed at its floor of 32 KiB. The window for
ordinary messages had the same mistake at 350 ms. Both limits were older than the support for regions up to 400 ms apart.

## Fix

An outbox remembers the shortest round trip since its windows were last at their floors. A window may always add 50 ms to that, up to the 400 ms at which
a peer can hold no lease.

The link's best round trip was the obvious measure. But it creeps up under any lasting queue, so a slow link's queue would have grown with it. The first
version still used it as a ceiling. That passed the finder's scripts, and failed when the route became longer just before the puts.

The same batch now takes 3.7 s, and after the large puts the lease is back in 1.2 s, in one run each. Under the plain traffic it was back in 2.2 s,
and in 4.4 and 7.4 s in two runs on cores that were starved.

## Cost

A far link that is also slow can now queue for 50 ms more, which can take it past the 300 ms at which a peer waits for new leases. Close to 400 ms the window
grows slowly: in the model of a link, 4 MiB take 10 s at 390 ms. If a route becomes longer while over 64 KiB of ordinary messages are always in flight,
large entries stay slow until that traffic dips.

## Test

`TestDistanceIsNotTakenForAQueue` in `internal/store`, and `TestLargeWritesCrossToAFarRegion` in `test/faults`.
