# Two frozen machines gave a stale first mark

Stale balances were found by an independent test, by a model. The first mark was then reproduced in the simulation.

## How it showed

Both machines of a region were frozen with their clocks, and woke cut off. The old holder gave a feed a first mark from before a write that its successor had acknowledged. A trial balance rests on that mark.

## Cause

The holder confirmed its lease by its nearest peer's clock, which had stopped too.

## Fix

It now commits an empty entry, which rests on no clock. Checks that arrive while one is committing share the next. A first mark takes a round trip to a majority longer, and costs each of its ranges an entry.

## Why plain reads stay open

Everything that the two machines can read, their clocks included, is as it was an instant before the freeze. So a holder that answers from its own region in an ordinary instant must answer here too.
Only a message from a machine that kept running tells the two apart, and it must be sent after the read arrived, since an earlier one may have waited out the freeze in a socket.
Asking two near peers would only need a third frozen machine, and a region may have just two. What is left is a round trip to another region for every read, which is what leases exist to avoid. None of these was built.

## Tests

`TestFirstMarkIsNotFromAThawedRegion`, and the marked `TestAThawedRegionGivesNoStaleRead`, in `internal/testkit/sim`.
