# Key groups are restored and released only whole

## The problem

A bad block on every replica loses part of a key group. Release 0.4 put that part back from a backup, beside later keys that had survived. It suspended the account, and tried to work out one moment from the two.
That took about 650 lines and three rounds of fixes, and three bugs were left that no mend could remove, because the mixture can look exactly like a sound account: [a lost day's mark](bugs/lost-day-mark.md), [a capture's lost leg](bugs/capture-outlived-by-its-note.md) and [an account that stays suspended](bugs/suspended-for-good.md).
Every new key of the ledger would have needed a mend of its own, and other programs' groups had none.

## The decision

The whole group goes back to the backup, which is the case that the ledger already handles after any recovery. The surviving keys go to a file first, and the operator must name that file.

One step, `LossChange.take_survivors`, does three things in the range's log. It marks the whole group as lost, deletes the keys that the caller says it has saved, and returns the next page.
It waits for the group's open transactions, as a write does. A range refuses to end a loss while a key of a shared group is stored under it, so an interrupted command cannot bring survivors back beside restored keys.

| Other design | Why not |
|---|---|
| Scan the survivors, and delete them if unchanged | An account that has lost only old entries still takes posts, so a busy one would never hold still |
| Return the keys in the step that deletes them | A lost response would lose them |
| Have `recover` mark whole groups | It stops accounts that could serve until the operator has found the backup, and misses the losses that 0.4 stored |

## The cost

An account that had lost only its head used to lose nothing, since the head was worked out from the newest entry. It now goes back to the backup, and its later payments must be repeated, as for a group that is wholly lost. The file lists them.
With no backup, releasing one lost key gives up its whole group.

A post and a void still refuse a head that 0.4 left suspended, but nothing mends it any more. The error gives the way out that a release would take, which is to delete the account's keys and repeat its calls. Only taking the word off the head would let a post write over an entry.

## Tests

`TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased` restores and releases accounts with holds, with and without an interruption. `TestASurvivorIsDeletedOnlyOnceItIsHiddenAndSaved` has the step's rules and a late copy of it.
