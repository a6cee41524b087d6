# A hold could pass an uncommitted entry off as a snapshot

**Found by** an independent test of the core, by a model, from reading. It was not reproduced on real processes.

## How it would show

One replica would apply an entry that its range never committed, and differ from the others until a scrub.

## Cause

After a snapshot lands, its leader keeps the log for that follower, moves the hold along as the follower catches up, and announces it. A later leader that
finds the follower in need of a snapshot takes the announced index for an acknowledgement. That is sound only for a committed entry, and the hold followed
the follower's acknowledgements past the commit index. If the next leader had committed another entry there, and had cut its log, it would tell
the follower to commit its own. It takes a change of leader and a checkpoint within the 3.5 s that a hold lasts.

The receiver already checked the index against its own commit index, which says nothing of what the follower has there.

## Fix

A hold moves no further than the commit index. It keeps a few more entries of log, which was not measured.

## Test

`TestAHoldFollowsItsFollowerOnlyAsFarAsTheCommitIndex` in `internal/store` shows the announced index, and not the divergence that could follow.
