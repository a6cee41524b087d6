# A few seconds of full disks left a gap in a continuous backup

**Found by** a test of the feed, by a model. It was first taken for the price of putting payments first.

**How it showed.** Five nodes had disks of 600 MiB. A continuous backup was stopped, 16 MB was written, and other files left 100 MiB free for six seconds.
The backup then took a new base, and the time in between could never be restored.

**Cause.** History gave way until twice the reserve was free. So a node between one and two reserves took writes and kept no history of them, and one short filling deleted all of it.
A block that the disk refused was also dropped at once.

**Fix.** History counts as data up to its default bound, a tenth of the disk. Only what `--history-size` allows beyond that gives way. A block that the disk refuses waits in memory, up to 32 MiB in all, and is tried again each second.

| Other rule | Why not |
|---|---|
| Keep only what a continuous backup has yet to save | Feeds have the same need, and nodes do not know their cursors |
| Give way slowly | It needs a rate, and any rate is too fast for some outage |
| Never give way | A generous `--history-size` from 0.3 would start to fill disks |

**Rerun.** The same steps leave one unbroken time, also with no free byte, when four nodes exited and were restarted.

**Cost.** A disk that is filled by writes reaches its reserve up to a tenth sooner. That space returns as the history expires, or at once after a restart with a smaller `--history-size`.

**Left.** History still does not move with replicas, as [the feed's design](../change-feed.md) explains. Blocks that wait in memory are lost in a crash, if the state was flushed meanwhile.

**Tests.** `TestAFullDiskCostsOnlyTheHistoryBeyondItsShare` and `TestHistoryOutlastsAMomentWithNoRoom`.
