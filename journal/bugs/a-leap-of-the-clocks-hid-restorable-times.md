# A leap of the clocks hid times that could be restored

**Found by** `TestVerify` in CI, with the seed 1123459076, in a run that followed one which had passed on the same commit.

## How it showed

Every clock was a year ahead for five seconds. `restore --check` then left out ten seconds of the continuous backup, although its command had been running. The log had every change of that time.

## Cause

It was a regression of [the fix for cuts that were far too early](restore-at-was-far-too-early.md), and had three parts.

1. The bound on a cut's earliness counted twice. The marks were 10.2 s apart, and the later one's doubt of 5.1 s was added to that, which passed the limit of 15 s. But no cut precedes the earlier mark, so the bound was 10.2 s.
2. If any time between two marks was vague, all were left out, even those just after the first.
3. The follower read the clocks only when it saved a segment. While marks stood still, as when a range has no lease, it was as blind as if it had stopped.

Reading the code showed one more. The first time after a hole, which is the one that `--check` prints, got a cut from before the leap.

## Fix

Only times more than 14 s after the earlier mark can be vague, and a mark's own time gets that mark's timestamp. The follower reads the clocks every two seconds, whatever else it is doing. If they have leapt or slowed by the next mark, it saves marks at some of those readings first. The format is unchanged, and with right clocks no segment is added.

The backup that CI had kept now has one window, with no change to it or to the check.

**A wrong guess.** The added marks alone did nothing at half speed. Each was dated by the latest reading, in case the nodes had restarted and passed its timestamp again, so its doubt was half of the wait. The next guess was that a later reading counts only if the clocks were slower than half speed on the way to it. That passed the unit test, whose readings are exact, but an independent test by a model still got holes of 21 to 53 s in five runs of nine. An idle node's clock moves only with its entries, so readings can be a second stale. A later reading now counts only if most of the processes that answered it are new. They were first compared with the reading before, and the next independent test showed that a pause of most nodes then passed for a restart. Each node is now compared with its own last answer. The limit of 15 s also keeps a second in hand, since two restores were 15.2 and 15.4 s early.

**Rejected.** A segment for each reading would also cover a follower that is killed while marks stand still. It would not cover the time that the follower is away, and it changes the format.

The same test found two more faults in the readings:

- They ended with each attempt to save. While the storage was away, clocks that were set back and put right went unseen, and a restore had a write from 16 s after its moment. Readings now have a goroutine of their own, and outlast a failed attempt.
- An answer that was handled after a pause of the follower was taken for a present one. With right clocks, a pause of 20 s made a restore 22 s early. An answer that is later than 300 ms is now dropped. No unit test pauses a process, so only that independent test shows this one.

Stressing this fix found [a late cut](a-cut-before-a-leap-was-late.md) too.

## The check

`verify` kills its followers for up to 8 s, and required one window. The manual says that times may be left out if the clocks were wrong while the command was not running, so a right system could fail. The check now excuses a hole only if all of it is within 15 s after such a stop, and it newly requires that no shard's log began twice. A first version excused any hole that overlapped a stop. Its reviewer, a model, showed that this let through 40% of holes like CI's. The second checked only a hole's ends, which could follow different stops.

## Tests

`TestOnlyTimesWhoseCutsMayBeFarTooEarlyAreVague`, `TestEveryTimeThatAFollowerWatchedCanBeRestored`, `TestAFollowerReadsTheClocksWhileItCanSaveNothing` and `TestWhenAMarkWas` in `internal/ops/backup`. Each fails without the fix, as does `TestANodeThatMissesAReadingHasNotRestarted`. That readings outlast a failed attempt is shown only by that independent test. `TestOnlyAStopUnderWrongClocksExcusesAHoleInTheWindows` shows that the check can fail.
