# A damaged leader never learned of its range's last write

**Found by** seeds 401381 and 404882, in a run of 6,500 at commit e1c0ba0f. No write was lost.

## How it showed

A range had no lease for over 10 s, although every node was up and each key had a good copy. Its leader's salvage failed once a second.

## Cause

Four replicas were damaged, and the fifth needed a snapshot. After reboots, the leader could commit nothing without that fifth one.
So it could not learn that the previous leader's last write had committed. The replicas with the keys that it lacked had applied that write, and
a replica gives pieces only of exactly the data that it is asked for.

There was a rule for this: a leader resigns when another replica's salvage asks it for a later entry. But a follower salvages only after two
campaigns in a row have failed, and the leader's pings ended each campaign after the first.

## Fix

A replica that refuses a piece because its data differs now adds the entry that it has applied, as a refusal of a checksum already did.
If a salvage finds no good copy, and has been told of a later commit, the replica resigns, applies its log that far and salvages again at once.
Its requests bring the others to the same entry. A salvage that would have succeeded before takes the same steps as it did. Release 0.2 ignores the added bytes.

The first idea was for a leader to resign whenever its salvage finds no good copy. It was not built. The leader would still not learn of the commit,
and if it had the only log that could win, it would be elected again after its 4 s of standing aside.

## Test

`bug_damaged_leader_is_behind`, which failed for 2 of 8 seeds before and passes for 20 of 20.
With the fix applied to e1c0ba0f, the leaders in the two seeds are repaired 0.14 s and 0.24 s after their first failure.
