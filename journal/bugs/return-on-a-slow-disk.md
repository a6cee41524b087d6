# Leases can take over a minute to return to a node on a slow disk

**Found by** repeats of `TestNodeFarBehindReturnsOnACappedDisk`, after it had passed with 52 s of its 60. **It is still open.**

## How it shows

The node misses 80 MiB of writes, and returns on a disk that writes 16 MiB a second. In 2 of 6 runs on four cores none of its leases was home 60 s after it
had caught up. That happened once in three runs both with and without the latest changes to health and routing. No request failed, and none waited over 400 ms.

## Cause

In the runs that passed, catching up and going home together took 46 to 63 s, wherever the node drew the line between them. It said that it had caught up after anything from 5 to 54 s,
and the limit counts from then. The log of one failed run shows its disk making no progress for 1 to 5 s at a time, long after that moment. Its peers twice found it
slower than the rest of its region, which keeps leases away for 15 s and then for 30.

The likely cause of the stalls is that flushes and compactions of what it missed share the capped disk with the log. That was not traced, and no fix has been tried.

## Test

The test keeps its limit, marked as expected to fail. Its limits on waits, and its checks of answers, still fail it.
