# One slow sender shut out other callers' large requests

**Found by** an independent test of the fixes to the APIs, by a model.

## How it showed

A loader kept 200 etcd puts of 1 MB in flight over a link of 40 Mbit/s. The node was doing five puts a second, and refused 133 of another client's 136 puts of 100 KB.
6117f8f refused none.

## Cause

The fix that charges a unary call before it is read had one pool for all large calls. gRPC interleaves a connection's calls, so the loader's headers all came at once, claimed
the whole pool, and held it while their bytes trickled in.

## Fix

The pool counts each connection's part. One that holds little may go half as far again. Capping each connection at half of the pool was the other way, but it would have refused
a lone loader sooner for nobody's sake. The other client then had 0 of 121 puts refused.

## Cost

Large calls may hold three eighths of the budget, where it was a quarter. Five slow senders at once can still fill that.

## Test

`TestAConnectionThatFillsTheRoomForLargeCallsLeavesSomeForOthers` in `internal/admission`.
