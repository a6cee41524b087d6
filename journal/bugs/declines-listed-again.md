# Declines are listed once for each archiver

**Found by** an independent test of [the lists of declines](lost-decline-hides-another.md), by a model. That fix caused it, and it is open, as `declines-listed-again`.

## How it shows

| Archivers at once, with 4,000 declines | Lists | Reads of `Reconcile` |
|---|---|---|
| 1 | 165 kB | 12,002 |
| 4 | 1.7 MB | 48,002 |
| 16 | 22 MB | 192,002 |

In a restored cluster, a `Lookup` of a declined ID also puts its record back in the key group, and the next archiver lists it again. No answer is wrong.

## Cause

An archiver cannot tell that another has listed the same IDs, and one that loses the race to link its lists leaves them behind.

## Why the lists stay

No fix was tried. Without the lists a declined payout can apply after a recovery, which is worse. Archivers that posts start take turns, so it takes several explicit calls at once.

## Test

`TestTwoArchiversListADeclineOnce` in `ledger` is expected to fail.
