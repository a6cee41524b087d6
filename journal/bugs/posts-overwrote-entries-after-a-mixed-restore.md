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

A further independent test, by a model, got past that guard. A hold that had been voided came back from the backup, and made up for the lost one. The funds are now compared again once such holds are freed, and put back if they counted more.
`TestAHoldThatHasEndedDoesNotPassForALostOne` failed before. The mend must free those holds after it has rewritten the funds, so the trace is still lost if it is interrupted in between, or if another `reconcile` then ends the suspension. A review by a model saw that the funds could then be put back over a live account, so that write now requires the suspension. No test has that race.
The review also found that a lost hold still escapes if ended ones equal it in number and sum. And funds from the backup can pass for survivors, which keeps a sound account suspended until they are deleted.

## Cost

Those two commands read each such account, exit with 3 if it is damaged, and write its head even if that was not lost. On full disks, the release of part of an account is refused.

## What is left

An account is not suspended if it is still in format 1, or if it lies wholly inside a lost span that stands for many small ones and has kept some keys. `reconcile` reports those. A hold is freed with no report if the funds go back together with both of its keys, though its repeat then fails as damaged. A lost day's mark goes unnoticed if a later one has survived. A program of 0.3 still gets a receipt from a surviving record while the account is suspended.

## Tests

The step `expectNoEntryOverwritten` of `TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased` failed before the fix. `ledger/suspension_test.go` has the other mixtures. The finder's script, with its variants for a release and for lost IDs, passes on real processes.
