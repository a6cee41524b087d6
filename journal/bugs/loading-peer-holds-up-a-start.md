# A peer that never finished loading kept a restarted node out

**Found by** an independent test of [the wait for loading peers](loading-witness-is-passed-over.md), by a model. That fix caused it.

## How it showed

Of five nodes one was dead, and another either died in every load and was restarted after 2 s, or hung in one read of its log. A third was restarted.
It never took part, so three healthy nodes served nothing for as long as that lasted.

## Cause

Word that a peer is loading lasted 3 s, which outlasts the service's pause before a restart. And a loading node proved that its disk answered by
writing a small file, which says nothing of a read that hangs.

## Fix

A refused connection ends the word, since the process has gone. A node renews it with each read or sync of the load itself, so the separate probe is gone.

The finder suggested a limit of 5 s on the wait. That would pass over a witness that is only slow, which is the loss that the wait prevents. Ending the word on any failed
attempt would pass over one whose connection breaks just as its load ends.

With the finder's scripts, writes now succeed 2.1 s and 1.3 s after the restart.

## Cost

A load that is slow and still reading holds such a start for as long as it takes. One that uses no file for 3 s is passed over. Each read of a file checks one more flag.

## Tests

`TestAStartDoesNotWaitForAPeerWhoseLoadIsStuck` in `internal/node`, and `TestAPeerWhoseProcessHasGoneIsNoLongerLoading` in `internal/net/transport`.
