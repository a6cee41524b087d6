# Keeping data in its regions

## The problem

With five nodes in `eu`, `placement set eu/ eu --wait` succeeded with three of five replicas in the US. A policy only said where leases belong, and the other replicas went wherever a range could best outlive a region. A decommission sent a replica past three spare nodes of the EU, and `status --check` passed. Moving a replica away also left its bytes in three kinds of file.

## Where the rule sits

`Confinement.Admits` is the rule. The allocator, the dealer of `init` and restore, the plan of a recovery, and the node that is sent a snapshot all ask it.

| Option | Why not, or why |
|---|---|
| Only filter the targets of moves | The shares of regions would still ask for a replica outside, so a range would wait for ever for one that may not come |
| **A topology with the other regions left out** | Shares, repairs and evening out need no change. A voter outside is one more that is leaving, so it is replaced when there is a node for it, and stays and is reported when there is none |
| A flag in each descriptor, checked as a change applies | No stale holder could break it, but a policy would need an entry in every range before it held. The receiver's own check gives nearly the same: both nodes must have missed the policy |

Keys with no policy used to share a range with their neighbours. A confined prefix now has a split at both ends, or a merge of its neighbour would carry it out, and a backup of it would have other keys. A move that only brings a voter inside does not count as a repair, so that this split comes first.

A longer prefix with a plain policy stays confined, and may name no other region. Otherwise `ledger move` would be a way out. For the same reason a plain `placement set` does not replace one with `--only`, and `restore --no-placement` keeps those.

## Zones

A node's zone is the first thing by which a target is chosen, before its distance on the ring. A node with no zone shares none. Taking all such nodes for one zone would send the first that is restarted with `--zone` a replica of every range in its region. `--only` counts the other way, since it must not promise what it cannot know.

Five nodes in three zones are not enough: with three in one and one in each other, that zone has a majority. So the check counts at most two in each.

## What a replica leaves behind

| Option | Why not, or why |
|---|---|
| Wait | The log and the history expire in an hour. Tables can keep deleted keys for good |
| Note each removal of a replica, and erase those keys | It misses what left before the policy was set, and a crash between the two |
| **Assume the worst of every barred key, and record what has been erased** | It needs no knowledge of the past. A node that never had the keys does the work once in vain. A new directory starts with all of them recorded |

Under a marketplace's load, nodes first made a pass for each few replicas that had left, which for hours of moves would have been hours of passes. A pass now waits until the last has left, or none has for 30 s.

- **The log.** The steps of its expiry are taken at once. It first took 31 s on an idle cluster, all of it the 30 s for which a log is kept after any peer was away. It now waits only while one is.
- **The history.** Deleting its files would end every feed and continuous backup that is behind, in regions that the policy is not about. So the records' effects are zeroed in a copy of the file, with the same lengths. The first design filled them with 0xff and had no flag, and an existing test's records were all 0xff.
- **The tables.** A compaction is not enough. If a backup's view was open when a deletion reached the last level, the value lies there beside it, and Pebble rewrites that table only under one from above. So each such table gets the deletion of a key that is too long to exist. The first design skipped spans in which `ScanStatistics` found nothing. In the test it found nothing in a table that had two deleted keys and their values, and we did not find out why. Responses are stored with request IDs, and have the values that a batch read.
- **Pebble's manifest** names the first and last key of every table that there has been. Flushing long keys replaces it twice in a small store. In a large one that takes thousands of flushes, so it is left, and the manual does not cover the names of keys.

## What it takes

On nine nodes that shared four cores, with a few keys, the three tests on real processes take about 12, 16 and 26 s. They caught each of five planted bugs: no erasing of the log, of the tables or of the history, and no rule in a recovery or in a restore.
On twelve encrypted nodes under 500 marketplace requests a second, one run confined ten ranges and erased them elsewhere in 8 s, with no failed request. Nothing has been timed on a full store. There the erasure compacts the request IDs twice and reads the whole history once, on every node outside.

Requests pay nothing. A node with no barred keys looks at a pointer four times a second, and any other lists its replicas as often.

## A backup of a prefix

It is a partial backup whose gaps were chosen. That alone could not decide a transfer that was open across the prefix's edge, and would restore its account as lost. Every range is pinned at the instant anyway, and an export starts with its transactions' records. So the command reads just that start from the ranges concerned, and keeps their votes without their writes. A restore loads those into the gaps, where the cluster finds them as usual.

A continuous backup still takes every key.
