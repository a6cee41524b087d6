# An archiver's delete arrived during a check, and a post applied twice

**Found by** an independent test of the clients, by a model.

## How it showed

An `Archive` had copied a payout's ID, and was paused just before its delete. A recovery lost the copy. The archiver woke while another client was checking the merchant.
The check passed, and a repeat of the payout was paid again.

## Cause

A delete was refused only once `M}/checked` had risen, which is a check's last step. So it could take an original that the check had already seen, at any time in about half of the check.

## Fix

A check first raises `M}/checking`, and a delete is refused if that has risen since before the copying. A delete that comes earlier is seen by the check, as damage.

The archiver compares the key with what it read, and not with its checkpoint. Otherwise a check that had failed or been abandoned would refuse its deletes for ever.

## Cost

One more write for each check, one more read for each pass of archiving, and one more condition in each delete.

## Test

`TestADeleteThatArrivesDuringACheckLetsNoPostApplyTwice` in `ledger`, which failed before the fix. In the finder's case on real processes, the repeat now gets the first receipt.
