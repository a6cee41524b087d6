# A history that had lost, or had no majority, could remove the one that served

**Found by** an independent test of [the reconciliation of histories that moved apart](histories-that-moved-apart.md), by a model.

## How it showed

After an unseen rollback, in two ways:

- Three nodes of the losing history returned 30 s after the reconciliation. Three ranges of five went back to that history, and later writes were left only in conflict files.
- One history had a majority and the other did not. Two ranges had no lease for 45 s and more, and one node gave way 20 times for the same range.

## Cause

A replica answers a message from one that it has removed with its descriptor. The receiver gave way to any such descriptor of another history, whatever its generation
and whether or not that history could serve. So each leader or candidate of one history was ousted by the first replica of the other that it called.

## Fix

A replica gives way to another history's notice only if that has a higher generation than any in its log, and its sender has a leader. Otherwise it stays,
and its node starts to look for rivals, so a bid settles the matter. Generations alone would not have cured the second case, where the history with no majority had the higher one.
Ignoring all such notices would leave the replicas of a beaten minority on their disks, unreported. Both of the finder's cases now pass, in one run each.

## Cost

The notice has one more field. Two histories that both serve may do so until the next look, 10 s later, where a notice used to end one sooner.

## Tests

`TestAHistoryThatHasLostCannotRemoveTheWinner` and `TestAHistoryWithNoLeaderCannotRemoveOneThatServes` in `internal/store`. They first passed without the fix:
the two sides shared no range, so they had no link, and the notices were never sent.
