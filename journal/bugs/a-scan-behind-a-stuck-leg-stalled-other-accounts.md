# A scan behind one stuck leg stalled every account that it covered

**Found by** an independent test of the clients, by a model, on nine real nodes. A model that read [the earlier fix](a-purge-stalled-a-fee-account.md) suspected the second fault below.

**How it showed.** A leg in east/1 was stuck, because its payer's range was down. While a scan of east/1 to east/9 was retried, transfers between east/2 and east/3 fell from some 200 in six seconds to 9 to 16. Release 0.3 does the same.

The earlier fix also let slow transactions keep a request out. In a unit test, two callers took turns with parts that lasted 1.2 s. Each part counted as stuck in its last 0.2 s, and let the other caller's next one in. A read was refused 18 times in 20 s, and never ran.

**Cause.** The queue asked whether the new part's group had an old part. What matters is whether the waiting request is kept out by a part that is not moving.

**Fix.** A request that waits for a stuck part holds no new part back, in any group. A part is stuck once it has been the *first* of its group's open parts for as long as a request may wait. So each time that the first part ends, a waiting request holds new ones back for a full second again. A scan that may overtake the stuck part is not waiting for it, and keeps its turn.

**Not chosen.** A part that has passed a waiting request could be barred from ever counting as stuck. But if that part then met an outage, the stall would be back for all of it.

**Cost.** An overtaking write that does not fit beside a group's parts is taken to wait for the stuck one, since the queue does not know its rivals. That comes from reading the code.

**Tests.** `TestAScanHoldsNoGroupBackWhileItWaitsForAStuckPart` and `TestSlowPartsThatDoEndCannotKeepAWaiterOut`. Both failed before.

## Still open

`slow-parts-keep-a-request-out`. A request loses its place after a second, and the parts that it held back then enter. If each lasts longer than that, the group never empties. This is older than either fix, and counting only the first part did not end it. A fix must keep the request's place across its attempts. `TestAStreamOfSlowPartsAndARead` marks it, and fails if parts that last a second keep the read out.

`waiting-debit-stalls-credits`, [since fixed](../hot-accounts.md). The same test sent a debit whose floor held only if a stuck debit aborted. Credits to that account fell from 348 in six seconds to 8, and to 4 with 0.3. A prepare that waits still holds younger ones back in its group, since that order breaks circles of waiting.
By reading, to let them pass is not enough. The debit is tried again whenever a part ends, and would each time wound every younger credit that is open. So the rule for wounds must change too, which was not tried. `TestAPrepareThatWaitsForAStuckPartAndLaterOnes` marks it, and fails if another group is held back, or if the credit does not go on once the debit has.
