# A node whose turns were a tick apart sent no frames

**Found by** tracing `starved-failover-is-late` in the simulation, by a model. Both causes are in the product. The issue is narrower, and still open.

## The case

Five nodes wait up to 100 or 200 ms for each turn. Two are killed, and a link is cut, so that only one replica has a majority. Some ranges then had no lease for the 20 s that were watched.

## The causes

1. **Each tick put its frames off.** A tick's frames wait up to 20 ms for its sync. The next tick set that time anew, whether or not they had gone. A node that ticked in every turn therefore sent frames only to peers for which it had messages.
   It has none for a peer that it takes for silent, so two such nodes never heard each other again. A tick now leaves alone the time of frames that are still owed.
2. **A candidate ended its own election.** It waited for a round trip and its disk's usual sync, which leaves out the voters' waits for a core. It then asked again, in a new term. On a node that is short of CPU, the wait now goes by its tail if that is longer.
   At first it did so on any node. Seed 8401543 then left a system range without a lease for 3 s, after a stall that had ended.

## Results

These are the longest gaps of a user range, over twelve seeds each.

| Turns late by up to | Before | With the first fix | With both |
|---|---|---|---|
| 100 ms | 2.1 to 20 s | 1.8 to 3.0 s | 2.2 to 3.6 s |
| 200 ms | 6.3 to 19.9 s | 4.9 to 11 s | 5.4 to 6.6 s |

The second fix alone gained nothing.

With both, a system range's gap is up to 3.1 s at 100 ms and 4.6 s at 200 ms, against a limit of 3 s. Of six seeds, user ranges miss their 10 s in two at 300 ms, and in five at 400 ms.

`TestANodeThatTicksInEveryTurnStillSendsItsFrames` sends no frame in twenty ticks without the first fix. `TestStarvedNodesFailOverInTime` now fails outright on a miss at 200 ms.
