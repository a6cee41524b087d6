# Posts overwrote entries that had survived a restore of part of their account

**Found by** an independent test of the operator's tools, by a model. Release 0.3 has it too.

## How it showed

The block with an account's head was bad on every replica. As the commands advise, `recover` marked six keys as lost, and `lost restore --mixed-moments` put them back. The head then counted 30 entries, while 40 were stored.
Ten new posts overwrote the last ten. After that `reconcile` passed, and repeats of the overwritten posts got their old receipts. The balance was 40 in place of 10,040.

## Cause

A post trusts its key group to be of one moment, and nothing stopped posts between the restore and a reconcile. After a recovery, `Reconcile` also excused spare receipts in the group, though only those in the archive are never believed.

## Fix

`lost restore --mixed-moments` and `lost release` first suspend each account of whose group they change only a part. The head gets a prefix that is not a number, which stops the posts of every release. A lost head gets it in the write that brings it back.
The command then reconciles those accounts. `Reconcile` brings a suspended head level with the newest entry, and lifts the suspension if all adds up. So the case above now loses nothing.
Otherwise the account stays suspended, and the error gives a head with which an operator can go on. `Reconcile` also checks each receipt in the group against its entry.

| Other option | Fault |
|---|---|
| A post fails if its entry's key exists | It needs a new kind of put, which programs of 0.3 would not send. It also misses lost records of IDs, whose repeats post twice |
| A key that marks the account, which each post tests | It costs every post a lookup, and 0.3 would not test it |
| Put the whole group back from the backup | It destroys entries that have survived |

## Three gaps in that fix, found by an independent test of it, by a model

Adding up is not enough to lift a suspension, since the keys between the head and the entries go with the head's block.

| How it showed | Fix |
|---|---|
| The account's first hold came after the backup. The head that the error advised ignored it, and its money was spent twice | The head is marked as holding if the group has funds or a hold |
| A hold had lost its key in `due/`, and never expired | `due/` and the funds are worked out again from `hold/`. A hold whose end is on record is deleted |
| Entries with their posters' times had lost their day's mark, and were dated 1970 | The account stays suspended, and the error names the mark to put back. Nothing stored says where that day began |

That mend caused another bug, which the same test found. Working out the funds from `hold/` alone freed the holds whose keys there were lost, and erased the mismatch that had kept the account suspended.
Each of a hold's two keys now brings back the other. If the funds fit the balance and still count more than the holds, the account stays suspended.

Further tests got past that guard, and [it was replaced](holds-after-a-mixed-restore.md).

## Accounts of format 1

These were at first left alone, since a bare number may be another program's. But a bare balance can come back from a backup after the account has been converted. Its count of entries is then missing, so posts would number theirs from 1.
Such a head is now suspended if it was lost, or if the count exists or is lost. It is converted when the suspension ends, or put back as it was if there is no count, entry or ID.
`TestAHeadOfFormat1CatchesUpBeforeAnyPost` and its neighbour failed before. We did not run this on real processes.

## Cost

Those two commands read each such account, exit with 3 if it is damaged, and write its head even if that was not lost. On full disks, the release of part of an account is refused.

## What is left

Three gaps have marks: [merged spans](merged-lost-spans-undid-a-delete.md), [a lost day's mark](lost-day-mark.md) and [programs of 0.3](older-programs-miss-new-rules.md). Two more were suspected, and are as they should be.

- A head from before a close reopens its account. Only the head records a close, so that is a lost write, which the operator is told to repeat. `TestACloseThatWentBackWithTheHeadCanBeRepeated` shows that this works.
- One suspended account fails a trial balance, with its name. A total without it would be wrong, as `TestNoTrialBalanceLeavesOutASuspendedAccount` requires. `status --check` reads no ledger, and the command that left the account suspended has exited with 3.

## Tests

The step `expectNoEntryOverwritten` of `TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased` failed before the fix. `ledger/suspension_test.go` has the other mixtures. The finder's script, with its variants for a release and for lost IDs, passes on real processes.
