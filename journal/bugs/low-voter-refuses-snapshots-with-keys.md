# A voter that was low on disk still refused the snapshots that its majority needed

Found by a model, which repeated the test of [the first fix](full-voter-refuses-its-majority.md) with keys in the ranges.

## How it showed

A node that reported no free space came back after its peers had dropped its log, and then another region was lost. The ten ranges that had a key stayed without a lease for the 42 s that were watched, in 3 runs of 10 on release 0.4.
The other runs passed only because the script could end while the old leases were still valid. Once it waited 8 s and then wrote to each range, it failed every time.

## Cause

Two layers judge a snapshot. The first fix taught the store to accept one that stays urgent. The engine then refused any records below a third of the reserve, whatever the store had decided. That fix's test used an empty range, and an engine with no reserve.

## Fix

The store now tells the engine that a snapshot is vital. Such snapshots must leave only as much room as they have taken, or a twelfth of the reserve if that is less. Their first MiB needs none, since the log takes an entry of that size without asking. With the fix, 10 runs of 10 took writes to all ten ranges 8 s after the loss, and 0 of 5 did on 0.4.

They are not let in without any limit, because a node whose log finds no room exits, and its other ranges may need it too. So a range that really does not fit still waits.
A rebuilt range's snapshots are not vital. They replace many copies in a row, and [finish only if compactions keep their room](recover-fills-the-disk.md).

**Cost.** Vital snapshots can take a node below a third of its reserve, where deletes free no space until someone makes room.

## Test

`TestAFullDiskTakesASnapshotThatStaysUrgent` in `internal/store` now has a key and a reserve. `TestAVitalSnapshotUsesTheRoomThatCompactionsLeave` in `internal/storage/state` has both sides of each limit.
