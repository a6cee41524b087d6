# After a recovery, a payout was declined, applied, and declined again

**Found by** an independent test of [the fix for a merchant and its archive](recovery-parts-a-ledger-from-its-archive.md), by a model.

## How it showed

The key group went back to before the merchant's first archiving, and the archive kept a decline from the lost history. A client that had run all along was told that the payout was declined.
A new client then applied it, and after the next archiving was told that it was declined, though the money had gone.

## Cause

The check kept declines that the group had no other answer for. That is right only if every poster looks in the archive, and a new one does not while the head says that no ID has left the group.

## Fix

After a recovery a decline in the archive is no answer by itself. A record in the group comes first. If no ID has left the group, the post is decided anew. Otherwise the decline is put back in the group
before anyone is told of it. Having the check delete such declines would not have covered [one that is copied later](late-copies-of-a-lost-history.md).

## Cost

After a recovery, a repeat or a `Lookup` of an archived decline takes a write, and the record stays in the group until the next archiving. This was not timed.

## Tests

`TestADeclineFromALostHistoryIsFinalOnceItIsGivenAgain` and `TestADeclineThatIsCopiedDuringAPostGivesItsIDNoSecondAnswer` in `ledger`. Both failed before the fix.
