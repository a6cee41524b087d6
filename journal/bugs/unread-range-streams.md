# Unread RangeStreams took gigabytes

**Found by** an independent test of etcd's API, by a model.

## How it showed

70 `RangeStream`s of 55 MB that were never read took a node to 4.3 GB.

## Cause

Each kept its whole result until its caller had read it, and nothing counted that.

## Fix

It was fixed with the rest of [admission](../admission.md), before this report was read. A result counts while it is gathered and
until its stream ends. Of the 70 streams, 67 are now refused, and the node took 526 MB. The cost is that unread streams keep other large reads out.

## Test

`TestAnUnreadStreamCountsAgainstMemory` in `internal/gateway/etcdkv`.
