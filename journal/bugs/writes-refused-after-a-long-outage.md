# Writes that waited out a long outage were refused for good

**Found by** an independent test of the core, by a model.

## How it showed

At 6117f8f, when a majority returned after 11 minutes, the writes that were waiting got a final `INVALID`, "in the future".

## Cause

A request ID was judged against a time in the range's log, which had stood still during the outage.

## Fix

It went with [evaluating each write once](../evaluate-once.md), on the holder, by the cluster's present time. That has no cost of its
own here. The finder's script then had all 240 puts succeed.

## Test

The simulation's `bug_write_after_long_outage.txt`.
