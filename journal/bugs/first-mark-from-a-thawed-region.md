# Two frozen machines gave a stale first mark

Stale balances were found by an independent test, by a model. The first mark was then reproduced in the simulation.

## How it showed

Both machines of a region were frozen with their clocks, and woke cut off. The old holder gave a feed a first mark from before a write that its successor had acknowledged. A trial balance rests on that mark.

## Cause

The holder confirmed its lease by its nearest peer's clock, which had stopped too.

## Fix

It now commits an empty entry, which rests on no clock. Checks that arrive while one is committing share the next. A first mark takes a round trip to a majority longer, and costs each of its ranges an entry.

[Plain reads](stale-reads-from-a-thawed-region.md) cannot afford that.

## Tests

`TestFirstMarkIsNotFromAThawedRegion` in `internal/testkit/sim`.
