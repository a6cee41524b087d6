# Three ways in which a second history vanished

## The problem

Reading had left three cases in which an acknowledged write could be deleted with no file and no alarm. Each now has a test in `internal/store`, on the simulated clock, and each test lost the write before its fix.

| Case | What it takes | Test |
|---|---|---|
| A node notices a fork, and restarts | A machine restored with its memory | `TestAForkThatWasNoticedOutlastsARestart` |
| One history merges the range away | The same | `TestAMergeDeletesNoOtherHistoryOfItsKeys` |
| A wrong `node confirm` commits a seal | One restored disk | `TestAWrongConfirmationCommitsNoSeal` |

The third broke a promise, since the guarantees say that the writes which a wrong confirmation misses are saved and reported.

## A fork that a restart forgot

There were two such memories, and we had known of one. A leader that refused another history's half only noted that, and raised no alarm. And a replica that had stopped stayed in the engine until its copy was saved, which on a full disk can take for ever.
After a restart either was an ordinary replica, and a later half's snapshot replaced it.

The leader now stops at once, as its followers always did, so the note is deleted. A replica that stops leaves an empty file beside the log, `stopped-RANGE-REPLICA-EPOCH`, and the next process goes on stopping it. Release 0.4 ignores that file.
A stopped remnant in the engine was the other candidate, but every release takes one to have been saved already, and would delete it after an override.

Writing that showed a third gap. Between noticing and closing, a replica waits for its log's sync, and a snapshot or a removal could take its keys meanwhile. Both now wait.

## A merge of one history

A merged range's descriptor proves that the other range is gone, and any replica of it is then deleted. One that missed the seal looks just like one of another history.

| Option | Verdict |
|---|---|
| Save every such replica that is not sealed | Each node that was away during a merge would raise an alarm |
| Compare it with the sealed state in the merge's entry | The directory or a snapshot usually comes first, and has no such state |
| Put the latest merge's time in the descriptor | It misses a write from before the merge, and each later merge hides more |
| **Seal only when every replica has shown the same checksum** | Built. Each history of a fork lacks a voter of the other, so neither can seal |

The comparison was there already, and asked only for a majority. The cost is that a range does not merge while one of its nodes is away, until that node returns or is replaced.

**What is left.** A history that has replaced the other's nodes can merge. So can one that forks between the comparison and the seal's arrival. Neither is worse than without merges: a removal that follows from a replica's own descriptor proves no fork either,
and the guarantees already assume that no machine is resumed with its memory.

## A confirmation that commits a seal

One replica logs a seal, and is cut off. The others overwrite it and acknowledge a write, and then one of their disks goes back and is confirmed. The first replica wins, and commits the seal before its epoch, which a sealed range refuses.
The stale keys are merged in the old epoch, and the write's last copy is deleted as merged away. Our first test of this passed, because the left range had the same nodes, and its own epoch saved the copy.

| Option | Verdict |
|---|---|
| Let the sealed range start its epoch | If the seal had really committed, a true confirmation would fence the live range that has merged it |
| Mark the contents, and have the left range start the epoch | A follower can apply the seal and hand the keys over before it has the mark |
| Log a revocable freeze before the seal | It needs no operator, but adds a state that serving, feeds, backups and recovery must all know. Not built |
| **A confirmed disk does not count in an election for a log that has a seal** | Built |

A seal that is known to have committed needs no leader, and no write can have followed it. Otherwise the range waits for its silent voters. Its replica reports `seal_in_doubt`, so `recover` rebuilds it in a new epoch although it has a majority.
That takes a confirmation after an outage that began during the one round trip of a seal.

## Checks

| Check | Result |
|---|---|
| Five real nodes, 240 ms apart, lose power while 29 callers split and merge. Three return, and are confirmed | In two runs, three ranges and then one had a seal in doubt. `recover` rebuilt just those, and every key was right. A run with 14 callers, 150 ms apart, had none |
| Nine encrypted nodes, with a prefix under `--only`, run `marketplace` beside about 100 merges. Four or five are killed, and then `recover` runs | In three runs every account reconciled, and no confined range went to the other region. With a current survivor the trial balance was zero |
| The last two of those runs, in which the survivor was paused first and the lost nodes returned | `reconcile --all` named six and two transfers with a lost leg. The six added up to the trial balance, and we did not add up the two. The returning nodes saved and reported their copies |
| The simulation, 1,200 fresh seeds | All pass, with 10 merges in a seed, against about 15 on earlier builds. In 900 of them a seal in doubt held back four campaigns. **One of 300 further seeds fails, 9300296.** A seal is in doubt and two voters are gone for good. The simulated operator only confirms, and has no `recover`, so the range misses its 10 s. The revocable freeze would end that |
