# A lease was sent again and again to a replica that could not win

**Found by** an independent check of clients' recorded requests, by a model.

## How it showed

At 6117f8f, with east cut from west and west's merchants given a home in east, ranges had gaps of 7 s, or no lease for 90% of the time.

## Cause

The target of a move stands with no pre-vote, so it deposes the holder even if it then loses. The pause of 5 s after a failed move was
kept in the holder's tenure, which that ended. The holder won the lease back, and sent it straight to the same target.

## Fix

The pause belongs to the replica. It starts with every move, and ends early only when the target has acquired the lease. A pause for
all replicas, on seeing in the log that another than the target had acquired, was not chosen: it would delay the way home after any
move that a third replica happened to win.

The finder's two scripts had stopped showing the bug before this fix, in four runs each, with gaps of at most 2.2 s. A target that hears
no majority does not stand. One that hears a majority of nodes, of which one has no replica, still does. The finder also saw keepers
on the two sides send leases back and forth, which was [traced later](lease-offered-for-ever.md).

## Cost

A holder that gets its lease back from a failed move keeps it for 5 s, even while it drains. Not measured.

## Test

`TestALeaseIsNotSentAgainAtOnceAfterALostElection` in `store`.
