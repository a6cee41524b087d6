# A range whose descriptors are all damaged needs a backup (open)

Each replica stores its descriptor and its progress twice. If all ten copies are bad at a start, the keys are still on the disks, and nothing can use them.

The plan was for `recover` to take the descriptor from the directory. Reading the code showed that the descriptor is the easy half, and nothing was built. The progress goes with it, and has four things that no other place has.

| Lost with the progress | Without it |
|---|---|
| The keys that an earlier recovery had lost | They would read as absent |
| The last entry that was applied, the lease and the head | The log cannot be replayed, since those decide which of its writes were refused. The keys would lack every write since the engine's last flush |
| The splits that were applied | The directory can lag. A replay could write old values over a half that has gone on |
| The time before which request IDs are refused | It could be set to the present, which is safe |

A copy of the state at the start of each log would give all four, but it is only a third copy, and the log is truncated without one today.
The cheap step is to keep the ownerless keys when `recover --create-empty` marks their span as lost, so that `--survivors` saves them. That too needs proof that the node had the whole span.

**Test.** `TestAReplicaIsDroppedOnlyIfBothCopiesOfItsRecordsAreLost` in `storage/state` is marked `descriptors-lost-everywhere`.
