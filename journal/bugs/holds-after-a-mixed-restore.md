# Holds were freed, doubled or paid twice after a restore of part of their account

**Found by** independent tests of damaged disks and of the operator's tools, by models, and by a model's review of the [suspension](posts-overwrote-entries-after-a-mixed-restore.md).

## How it showed

Each case has one or two bad blocks in one account, then `recover` and `lost restore --mixed-moments`.

| What went back to the backup | What happened | Fix |
|---|---|---|
| Both keys of a new hold, and the funds. Or an ended hold of the same amount came back | The command passed, and the hold's money was free | The account stays suspended if a first answer has no hold, no end and no note of a decline |
| The funds alone, after a void | A sound account stayed suspended | Funds that are older than the end of a hold are not evidence |
| An open hold's first answer, and the count of declines | The repeat added to the hold, so a hold of 300 paid 600 | The mend writes the answer, which follows from the amount |
| A captured hold's key, its end and the count | The repeated capture left the hold open, and a second capture paid | A capture that finds its receipts and an open hold ends that hold |
| A captured hold's key, while another hold was lost | The check stopped before the mend, so the advised head opened the captured hold | Every hold is mended before anything is checked |
| A voided or captured hold's keys | A void or an expiry wrote over its true end, though the account was suspended | The reads before those writes include the head |
| Both keys of a new hold, its first answer and the count | The first fix had dropped the comparison with the funds, so the money was free again | Funds that have survived keep the account suspended, and are not overwritten |
| A voided hold's first answer, and the count | The void's repeat was acknowledged, and the hold's repeat then opened it | The mend gives every end a first answer |
| Enough that the account did not add up | Of 39 accounts that got the head which the error advised, 37 gave errors or wrong totals, and two paid a capture again | An account with holds is offered a head only if nothing but a lost hold is wrong. Otherwise the advice is to open a new account |

## Cause

A hold has five records in three stretches of its key group, and the mend compared only three. Its one trace of a lost hold was the funds, which it also had to overwrite.
So an interruption, or a second `reconcile`, lost that trace too. The first answers are never overwritten, and the code that put funds back is gone.

Running a whole `reconcile` and a post before each request of another found more. The slower one reported the account as damaged though it was live. By reading, it could also write funds from its old balance, or reopen a day's mark.
Those writes now require the suspension, and so does the report.

## Telling a lost hold from a declined one

A first answer is a digest of the amount, so both look the same to anybody but a repeat.

| Option | Verdict |
|---|---|
| Try amounts until the digest fits | No bound on the amounts is both safe and quick |
| Mark the answers of placed holds | It misses every hold that 0.3 placed, and errs towards freeing money |
| **Note each declined hold** | A decline of 0.3 passes for a loss, which errs towards stopping. Release 0.3 archives and counts the note like any other |

## Cost

A declined hold stores two records, where it stored one. Ending a suspension takes up to six more reads for each hold that the account has ever had, 64 at a time.
An account in which 0.3 declined a hold needs the operator to end each suspension. A void, a capture and a hold each get one more key, in a read that they already made.

A hold whose keys, first answer and count have all gone back is simply a lost write, unless the funds show it. Its repeat places it again.
Restored keys keep their revisions, which is how old funds are told from surviving ones. If the later end has been archived, old funds pass for surviving, and the operator has to delete them.
Likewise a hold that came back without its end is open until its capture or void is repeated, as after any recovery.

## Tests

`ledger/suspension_test.go` has each row, and those tests failed before. So did `TestAReconcileThatIsOvertakenHarmsNoLiveAccount`. The finders' scripts pass on real processes.
