# A batch across groups was declined for a state that never existed

**Found by** two independent tests, of transactions and of the clients, by models.

## How it showed

One client switched two groups atomically between "closed, no stock" and "open, stock 100". Another sent "if open, take one from the stock". Up to half of its calls got `ErrOutOfBounds`, which fits neither state. etcd's `Txn` said "key not found" in the same way.

## Cause

A part that is undone votes no, and so holds no lock. `Divided.Run` then tested the conditions in a second transaction, and kept the first one's error if they held by then. An error from the `Else`, and a refusal for a limit, were not tested at all.

## Options

| Option | Why not |
|---|---|
| Believe the error if every other part of the same transaction voted yes | My first idea. A yes may be cast after the no, so the two are still of different moments |
| Test the conditions before and after | A key can come and go in between |
| Read the keys in one transaction, and evaluate in the client | Values of 1 MiB and conditions on spans do not fit a part's share of the results |
| A new kind of part, which locks and only tries | A node of 0.3 would ignore the flag and commit the part alone |
| **Prepare the failing part last** | Chosen. The others cannot be aborted until it has voted no, so they hold their locks while it is tried |

## Fix

After an error that depends on data, the batch is rehearsed. The other groups only test their conditions, and the failing group goes last, by `Transaction.last_part_waits`. The error is returned only if it comes again there. If a condition fails, the `Else` runs, and otherwise the batch starts again.

The rehearsal must not commit one group's writes if they now succeed. So two operations follow them that always undo the batch, with a code other than the expected one. Giving every group its operations would need no such trick, but two groups that both break a bound would then take turns to spoil each other's rehearsal for ever.

A condition that meets a value which is no integer is confirmed in the same way, against the conditions before it. A refusal for a limit now names its part, which the router used to drop.

**Cost.** A decline from another group than the conditions' takes one more round trip, and one from an `Else` takes one more transaction. I first accepted that a group with over 1,022 operations had no room for the two. An independent test showed that this refused a valid batch even when its condition failed, so they now count toward no limit.

**What is left.** A node of 0.3 ignores the flag when it drives a rehearsal, so the race remains until the last one is restarted. Two limits, a part's share of the results and the size of its writes, are judged only when the part runs to its end. They are reported once they have been met both before and after a moment at which the conditions held.

## Tests

`TestADividedBatchFailsOnlyAsItWouldInSomeOneState` in `internal/rules/batch`, `TestALastPartThatWaitsIsTriedOnlyWhileTheOthersHoldTheirLocks` in `internal/gateway/transact`, and `TestAConditionThatCannotBeTestedHasNotFailed` in `internal/store/participant`.
