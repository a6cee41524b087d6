# An upgrade with little space to spare left nodes refusing puts

**Found by** the developer of [the earlier fix](upgrade-fills-the-disk.md), a model.

**How it showed.** Five nodes of 6117f8f had 200 MiB of values and 280 MiB free, against a reserve of 256 MiB. After the upgrade each had about 310 MiB free,
and every put got `DISK_FULL` for as long as the test ran.

**Cause.** Rewriting the values dips below the reserve, and a disk that has been full must clear the reserve by a quarter. The rewriting gives back only
what it has borrowed. A full node also kept up to a write buffer's worth of old records, since it freed only deleted keys.

**Fix.** A disk that fills during the rewriting, or in the minute after, counts as full only while it is below the reserve. A full node compacts the last old records away.

**Not chosen.** Dropping the margin for any disk that stays above the reserve for a while would also cover the dip of an ordinary compaction. But a node that hovers there
would then move its leases twice in every such period, for good.

**Cost.** During such an upgrade a node goes in and out of being full, as often as once a second.

**Test.** `TestADiskThatAnUpgradeFillsNeedsNoMarginAboveTheReserve` in `internal/node`, and `TestReclaimFreesTheLastRecordsThatABackfillLeaves` in `internal/storage/state`.
On node processes the same upgrade now ended with 261 to 269 MiB free, and took puts.
