# A deleted value stayed in an idle node's Raft log

Found by a model that checked what the manual says of deleted values.

## How it showed

The value was still in `log/` after the history of changes had expired.

## Cause

The log was truncated only by size, and never lost the segment that it was writing. A third cause showed while reading: a dropped segment's file is used again without being cleared. A segment of lease renewals ends by its count of entries, before the end of the file, so old bytes there could outlive any number of truncations.

## Fix

Four times in each `--history`, the log's files take a step. First they are barred from reuse. Then the log moves past them, spares included, with one write in each. Last, a checkpoint drops them, unless a peer is away or behind. The middle step gives followers at least 10 s to fetch the latest entries.

A busy log has passed those files by itself, and only makes its spares afresh every 15 minutes, in the background. An idle one writes about four blank segments of 8 MiB as often, and keeps three spares that it did not need before.
Deleting the spares outright would be simpler, but that holds up the log's writes while the directory changes.

The steps are not saved, so a node that restarts within 45 minutes starts them again. Pebble's tables keep a deleted value until a compaction, as [security.md](../../docs/security.md) now says.

## Test

`TestNoFileKeepsAnExpiredEntry` in `internal/storage/raftlog`, and `TestAnOldValueLeavesAnIdleLogUnlessAPeerNeedsIt` in `internal/store`.
