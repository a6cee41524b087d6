# Declines are listed once for each archiver

**Found by** an independent test of [the lists of declines](lost-decline-hides-another.md), by a model. That fix caused it.

## How it showed

| Archivers at once, with 4,000 declines | Lists | Reads of `Reconcile` |
|---|---|---|
| 1 | 165 kB | 12,002 |
| 4 | 1.7 MB | 48,002 |
| 16 | 22 MB | 192,002 |

In a restored cluster, a `Lookup` of a declined ID also put its record back in the key group, and the next archiver listed it again. No answer was wrong.

## Cause

An archiver did not look whether the chain had its IDs already, and one that lost the race to link its lists left them behind.

## Fix

It follows the chain back first, and leaves out the IDs that it finds. A list is named by a revision, so for a new decline it need go back only to that decline's own. One that has a copy
in the archive already may be in any list, and the walk goes on until it is found. An archiver whose link is refused deletes its lists.

The rule that keeps a declined payout from applying is unchanged: a decline leaves the group only once the chain of that history reaches it. A wrong guess of how far to look only lists it twice.

On real processes, 1, 4 and 16 archivers now each leave 165 kB, and `Reconcile` takes 12,003 reads. Four rounds of 4,000 lookups after a restore change neither.

## What was not done

| Idea | Why not |
|---|---|
| Do not put a decline back in the group | That write is what makes [a lost history's decline](lost-decline-gets-two-answers.md) final |
| Make no new stamped copy of one that was put back | The copy that is there may be of a lost history, and a late one could outrank it. So each such round still adds 108 bytes for the ID |

## Cost

A round with declines reads the lists that were linked since its oldest. After a recovery it also takes one read for each decline, and reads the whole chain if one that was put back is not in it.
An archiver that stops just before its link still leaves its lists, which no check follows.

## Tests

In `ledger`, `TestTwoArchiversListADeclineOnce`, `TestADeclineThatALookupPutsBackIsNotListedAgain` and `TestADeclineIsListedAfterALinkOfUnknownOutcome` failed before the fix. Each also checks that the loss of the decline is still seen.
