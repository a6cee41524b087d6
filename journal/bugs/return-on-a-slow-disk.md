# Leases could take over a minute to return to a node on a slow disk

**Found by** repeats of `TestNodeFarBehindReturnsOnACappedDisk`, after it had passed with 52 s of its 60.

## How it showed

The node misses 80 MiB of writes, and returns on a disk that writes 16 MiB a second. In 2 of 6 runs on four cores none of its leases was home 60 s after it
had said that it had caught up, which it did after anything from 5 to 54 s. No request failed.

## Causes

A build that logged syncs, flushes, compactions and its peers' flags each second showed three, in two runs.

1. **It had not caught up.** It said so after 17 and 19 s, and was behind for over 50 s. Leaders did not check a silent follower, so they stopped telling it that it was behind.
   As each stall of its disk ended it heard them again, and said that it had caught up until they had heard it. The `caught_up` metric showed that.
2. **Its log waited for blank segments.** Those are written 4 KiB at a time, and on the capped disk each of the 2,048 writes waited behind one of a flush or a compaction.
   One sync took 11.7 s. The lab's disk makes every write wait. How much a page cache hides of that on a real disk was not measured.
3. **Its stalls counted as relapses.** Its peers twice found it late while it caught up, so it refused leases for 30 s and not 15, though it had held none. A third time would have cost 60 s.

The first guess was that it stalled after catching up, for compactions' sake. Beside a compaction that took 13 s, its syncs took under 0.2 s once it had caught up.

## Fixes

| Cause | Fix | Test, which fails without it |
|---|---|---|
| 1 | A node that holds leases tells a silent peer that it is behind | `TestFollowerDoesNotSayThatItHasCaughtUpAsItsStallEnds` |
| 2 | Blanks go in pieces of 128 KiB for a write that large, and once the log has outrun the making of spares | `TestBlanksGoAPageAtATimeUnlessTheLogIsWaitingForThem` |
| 3 | A degraded node's wait doubles only if it has held a lease since the last | `TestDegradedNodeWaitsLongerEachTime` |

The fault test is no longer marked. On a busy machine the node caught up in 40 to 43 s, and its leases were home 2 to 12 s later, where the two together had taken 65 and 77 s.
Its longest sync was 3.5 s in the two runs that were traced. The fixes were not timed one by one.

The limit on p99 was missed in those two runs, with 420 and 460 ms, at a load average near 190 on 32 cores. Of six later runs at about half that load, five passed, with 150 to 380 ms.
In the other it took 56 s to catch up, the other nodes refused requests as overloaded for half a minute, and 3,832 failed. Its cores were shared with other tests. That looks like
[`catching-up-on-shared-cores`](short-of-cpu-or-disk.md), but was not traced. No run had a quiet machine.

## Cost

Linux may cache a segment that was blanked in a hurry in large pages, and then [accounts more bytes](../lost-log.md#cost) to each small write until that file is deleted. That was not measured again.
