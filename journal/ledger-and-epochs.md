# How the ledger learns of a recovery

## The problem

A merchant must be checked against its archive after either has gone back in time. Release 0.2 inferred that from a lease sequence that had risen by 2^20. That is a guess both ways: a recovery
within a second of the last check need not rise so far above it, and enough changes of lease would look like one. etcd's paging was coarser still, and took any new lease for a recovery.

## Options

| Option | Fault |
|---|---|
| Read only the recovery epoch | Restores, recoveries by 0.2 and those in a cluster that is not finalized have none, and would go unseen |
| Check if either the epoch or the sequence says so | It is safe, but keeps the guess where there is a fact |
| Store epochs in a new key | Clients of 0.2 share the merchant, and their archivers must see that a check has begun |
| **Read the epoch if there is one, and otherwise the leap** | The old test stays in the code |

## Why the last is enough

A range's lease sequence starts again from its epoch, so the checkpoints that 0.2 stored need no conversion, and both releases can raise the same key. A cluster that has made one epoch makes one in every later recovery, and a restore
clears them all. So a range that has an epoch can have had no later recovery without one.

A batch cannot have a condition on the epoch. The writes of an import and an archiver's deletes still test that the revision has not leapt, which every recovery makes it do.

The ledger compares the epochs of different ranges, which are ordered by their nodes' clocks. Two overrides that know nothing of each other, closer together than the clocks' skew and with a check between them, could hide the second.

`TestARecoveryIsSeenWithOrWithoutAnEpoch` and `TestLeasesWithinAnEpochAreNotTakenForARecovery` have the cases.
