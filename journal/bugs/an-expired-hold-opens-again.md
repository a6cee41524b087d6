# A hold that was shown as expired was captured

**Found by** an independent test of the ledger, by a model.

## How it showed

With 240 ms of skew, killing a node with a fast clock made the cluster's time step back. An account's held amount rose with no new hold, and a hold that it had shown as expired was captured. Setting all clocks back did the same.

## Cause

A read subtracted the expired holds and recorded nothing, so that it would [work on a full disk](../ledger-holds.md).

## Fix

A read now records each expiry before it reports it. Only if that write is refused, for a full disk or for lack of the right, does it subtract, and then only holds that expired over a second ago.

| Other option | Fault |
|---|---|
| A margin alone | It covers skew, but not clocks that are set back |
| One key for each account with the latest time that a read has shown | One write would do for any number of holds. But a clock that had been far ahead would make every new hold expire at once, and captures by release 0.3 would not test it |

The write waits only for a capture of those very holds, where the read used to wait for every open transfer. Since a read may now have many holds to end, 2,000 are ended in each round trip, where it was 100.

## What is left

A read that cannot write is still undone if the clocks then go back by over a second. Nothing can be remembered there, so the only cure is to show the hold as open, which is wrong at once. It is marked `unrecorded-expiry`, and its test fails outright for a step of one second.

No fix is possible for a read that stores nothing. Take a run in which the clocks pass the expiry, the read happens, every node restarts and the clocks go back. Take another with no read, in which the clocks never passed the expiry.
The disks and clocks are the same in both, and the capture must succeed in the second. So the read would have to write, fail, or show an expired hold as open for as long as the disks are full.

| Narrowing | Fault |
|---|---|
| The leaseholder remembers the highest time that it has shown | A failover forgets it, and a clock that was far ahead would expire every new hold |
| On full disks, delete only the hold's own key, which a capture tests | Every release frees the money on condition that this key is there, so 0.3 would lose the amount |
| Let an expiry write into the disks' reserve | It adds to counters and puts a note, so the store cannot tell it from a post. Each such write also fills the log that the reserve is kept for |

## Tests

`TestAHoldThatWasShownAsExpiredStaysSoUnlessThatCouldNotBeRecorded`.
