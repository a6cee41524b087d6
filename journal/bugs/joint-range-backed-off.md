# A system range was backing off when its quorum returned

**Found by** seed 402556, in a run of 6,500 at commit e1c0ba0f. No write was lost.

## How it showed

A system range had no lease for over 3 s after every fault had ended.

## Cause

A replica that hears no quorum does not campaign, so its backoff does not grow. The exception is a range in a joint configuration that waits for proof,
since only a campaign can show that the outgoing voter has gone. The one replica that could win had made eight such campaigns.
It began a backoff of 3.72 s just 0.4 s before its quorum returned.

## Fix

After a campaign of that kind, a system range backs off for at most 1.2 s. Its first four campaigns are timed as before, so an operator's word is
not used any sooner. A user range's longest backoff is 4.8 s, against a limit of 10 s, and is unchanged.

The other option was to end the backoff when a quorum is heard again. It was not built, since it needs new state, and would bring a link that flaps a campaign for each flap.

## Test

`bug_joint_range_backs_off`, which failed for 6 of 12 seeds before and passes for 20 of 20.
