# A loss that was repaired long ago stranded a range

**Found by** an independent test of the core, by a model.

## How it showed

Each of five nodes had once lost a table with request IDs, and had been refilled. Later each replica of one range had a bad block, each at a
different key. Every key had four good copies, yet the range served nothing, and logged that no replica had a good copy. Nothing was lost.

## Cause

The extent of a lost table of IDs spans many ranges, so no refill takes it off the list of losses. It is meant to count only until the keys of its
groups have been refilled. The code asked instead whether the range had any loss at all. So new damage to one value brought every old loss of IDs back
to life, no replica would give those IDs, and the salvage stopped before it reached a key.

## Fix

A piece stops short of lost IDs only while the range's keys are still listed for want of IDs. It costs nothing.

## Test

The case "two that were once refilled for the same IDs" of `TestPiecesAddUpToTheRange` in `internal/storage/state`.
