# One owner for each key beside a split

## The problem

A replica that had not applied a split stood for both halves, and whatever happened to one half happened to both. Each of these
is a test on real processes, which the first version fails:

| History | The first version | Now |
|---|---|---|
| A follower applies a split and crashes. It returns to a snapshot of the left half, with the right half's other disks lost | The right half exists nowhere | It is served |
| A node misses a split. The left half loses its majority, and the right half needs that node for its own | No lease in 10 s | A lease after 2.5 s, in one run |
| A follower crashes with 10 MiB of log for the right half, and returns after both halves have replaced it | 210 MiB of log, 70 s after the last write | Truncated |

Removal had the same fault as snapshots: word from the left half deleted the right half's keys too.

## Saving the commit is not enough

The obvious fix for the first is to save the commit index with a split. But a follower can acknowledge a split and crash before it
ever hears of the commit. It is still one of the three disks that the right half relies on, and a snapshot of the left half still
discards the log that holds its last writes.

| Option | Why not, or why |
|---|---|
| Save the commit index | It misses that follower |
| Refuse the left half until the right has arrived | A right half with no majority would block the left |
| Compare the logged split with the snapshot's bounds | Another leader may have split at the same key, after other entries |
| Have snapshots list the ranges that were split off | Chosen. A range's ID is proposed only once, so its existence proves that one entry has committed |

The right half's log proves the same after a crash, so the commit index is still not saved, and directories that the first version
left in that state are put right too.

## A stale parent

| Option | Why not, or why |
|---|---|
| Let it go on, and drop its writes to the keys that it has given up | Every way of applying, and every reader of the key index, would have to know of overlapping replicas |
| Delete it | Its range has not removed it, and needs its votes |
| Close it, and keep its keys, log and votes | Chosen. Its log lacks the split, so it has nothing that the split's three disks lack. It answers as absent, for which leaders and candidates already send a snapshot |

That costs a snapshot of the left half where the log might have done. So it gives way only if it has no leader, or the right half is short of a majority.

## Searching the orders

| Search | Covers |
|---|---|
| `internal/testkit/splitmodel` | The rules, for one split on one disk: 175 states. Each of six rules, left out, gives a failing history of at most five steps |
| `TestEveryOrderBesideASplit` in the simulation | The real store, in 108 orders: three stages of the split, three fates for each half, which half arrives first, and a crash between |
| Random seeds | Crashes and cuts within a few round trips of a split, with one half's snapshots lost |

Every run of the simulation now checks that each stored key has one owner, and that keys and logs are deleted only for a range that
has removed the node.

One expectation was wrong. The search of orders first demanded that a follower which logged a split always ends with a replica of
the right half. If that half splits again, the second split has three disks of its own, and may rightly displace it.
