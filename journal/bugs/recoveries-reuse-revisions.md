# Recoveries gave out the same revisions twice

**Found by** an independent test of backup and recovery, by a model.

## How it showed

Three nodes of five were lost, and their ranges recovered onto the other two. Those two were then lost as well, and one of the first three came back and was recovered from. A
swap on a revision that was read between the two recoveries succeeded, against a value that its caller never saw.

In the other case a restored cluster was recovered, and the backup restored again. The new cluster's revisions were about 2^32 below the recovered one's.

## Cause

A recovery added 2^32 to the highest revision in sight. No disk in sight had seen the first recovery, so both began at the same number. A restore begins at the time in
microseconds, which takes 71 minutes to pass such a leap. Terms, lease sequences, generations and the counter of range IDs repeated in the same way.

## Fix

The two recoveries share nothing but time. Revisions now begin at the time in microseconds, or at a copy's revision plus its age in microseconds if that is higher.
So they never gain on the clock, and a later restore or recovery passes them. The leap remains only for a copy that is ahead of the command's clock and whose age cannot be told.

Terms and lease sequences begin no lower than the time in microseconds, and generations no lower than the time in milliseconds. The counter of range IDs follows the generation.

## On the way

It was thought that the time would have to be recorded first, so that a repeat builds the same state. It need not be: each range is built once, on one node, in one step, and
the others get a snapshot. Only the ID of a range that has none must be the same from one plan to the next, so it leaves the time out.

The higher of the time and the old leap was considered. For 71 minutes after a restore or a recovery that is the same number again, and it fixes nothing of the second case.

## What is left

A cluster whose revisions are ahead of the clock, which takes a restore within three hours of another, starts each recovery at that disk's own lead. Two such
starts differ, but the later can be the lower. That [was fixed later](recovery-took-revisions-back.md). Node IDs [were raised later](recoveries-reuse-node-ids.md).

## Cost

A recovered range's revisions and terms have 16 digits. Ranges that split off after a recovery of the system ranges have IDs of 13. The extra bytes were not measured.

## Tests

`TestASecondRecoveryReusesNoRevision` in `test/faults`, and `outset_test.go` in `internal/ops/recovery`. That replaces a test in `internal/ops/backup` which had the old leap
written into it, and so could not have noticed a fix. Both of the finder's cases pass on real processes.
