# One release back, and no disk that counts without proof

Release 0.4 could run beside 0.2 and 0.3. That took 21 features, checked in 63 places, of which 26 were in the store. Nodes of 0.2 prove nothing about their disks, so an upgrade from 0.2 also *trusted* disks, as `--trust-disk` did.
A trusted disk that had gone back gave its range a second history, and [much machinery](one-way-to-discard-a-copy.md) existed to notice that and save both: lineages, saved tails of logs, hearsay in handshakes, and files that awaited nodes.

Every election, renewal, append and snapshot passed through both, and the store was about to be redesigned. Twelve known issues lay in them. Neither deletion pays alone, since each needs the other's code.

## Options

| For old releases | Cost |
|---|---|
| Go on rolling from 0.2 and 0.3 | Every new mechanism needs a way to behave at versions 2 and 3, and all of the trust machinery stays |
| Make users pass through 0.4 | No code. But data of every release must open in every later one |
| Open old directories with no flag | The first such node would raise its peers' version, and shut out those that still ran 0.3 in the middle of a rolling restart |
| **Refuse them unless `--migrate` says that all old nodes have stopped** | One stop of the whole cluster, and about 120 lines |

| For `--trust-disk` | Cost |
|---|---|
| Keep it | All of the machinery, about 1 KB at each acquisition for good, and three known issues that lose writes with no alarm |
| Remove the flag | After a power cut from which one of 90 machines does not return, one range in 18 waits for an operator |
| **An automatic `node confirm` after a minute** | That minute, and a recovery epoch at each use. A restored disk still loses writes, but the epoch fences its witnesses, and they save and report those writes |

The automatic confirm [was rejected before](one-way-to-discard-a-copy.md#a-trusted-disk-as-an-automatic-node-confirm), chiefly because 0.2 could log no epoch. That reason has gone. The minute answers the second one, since a node that is only rebooting returns within it, and no epoch starts.

## How a migration works

It rewrites no data. The node copies its log, links its tables into `before-migration/`, and saves version 4 as its stage. The rest is the rule for a power cut: a voter with no name counts only in its first incarnation, so a range of 0.2 waits for all five.

It stops at version 4, and not at the latest. A cluster of 0.4 can have one directory that needs the flag and others that do not, and a node passes its stage to every peer that it calls. At version 5, one use of the flag would finalize the cluster under nodes that still ran 0.4.
For the same reason a new node waits, and says why, until a cluster has reached version 4. It asks before it joins, since a refusal afterwards would leave a dead node on the list at each restart.

| Trial | Result |
|---|---|
| The eleven stored clusters of 0.1 to 0.4 | Their tests pass |
| Five nodes of 0.2, killed under load | Refused without the flag. With it, they served after 1.7 s, and all 1,194 saved posts were right |
| The same with 0.3 | 1.0 s, and all 1,193 were right |
| Six nodes of 0.4 with `--trust-disk`, after a power cut under load | `TestUpgradeFromThePreviousRelease/migrate_trusted_disks` |

The deletion took out about 2,400 lines of product and 2,400 of tests, net, and 1,400 words of the manual.

## What is weaker

- A fork that an old release made, and whose two sides have yet to meet, can now be overwritten with no alarm. The old files are the only remedy.
- Three tests of forks were deleted because only a lineage, or word of the old disk, could pass them: a half's snapshot over a parent that never split, a removal by the other history, and a last write whose commit a crash hid.
  Such a fork now takes a machine that is restored with its memory. The guarantees assume that away, and 0.4 with its defaults had no lineage for it either.
- Programs built with 0.1 to 0.3 are unsupported, but mostly not refused, since 0.3's client cannot be told from 0.4's. Clients name their release from 0.5 on.

## What a review tried

| Trial | Result |
|---|---|
| The three deleted forks, made by a wrong confirmation: repeated splits, a removal, and a hidden commit | The epoch fences the witness, which saves its writes and raises the alarm. `TestAWrongConfirmationLosesNoWriteUnreportedHoweverTheHistoriesMeet` has 16 combinations |
| The old test of a forked cluster, with the memory restored too and default settings | It fails three times in three, as it does on 0.4. Of 30 ranges, 7 on average lose a write with no saved copy, against 4 to 8 on 0.4. A migration with an unmet fork can be expected to do the same |
| `--trust-disk` on a disk that was restored, and under TLS | The lost write is saved and reported. Three of five nodes serve after the minute |
| A rolling upgrade of a 0.4 that once trusted its disks | It passes, with lineages left in its ranges |
| `--migrate` on a disk of 600 MiB, with 100 KiB more free than its log of 59 MiB | The copy succeeded, and then no start could write. A migration now gives its copy up, and says so, if that leaves less than the reserve |
| 0.4 on migrated directories | It serves them, later writes included. It finds no record of trust, so going back does not stand in for settling a fork first |
| 0.4 on the five `before-migration/` folders, with `--moved --trust-disk` | It served a balance from before the migration. This was not tried with a fork, or with an earlier release |

## Kept, against the first plan

- The refusal of the posts of 0.1's package `ledger`. It is 15 lines, and without it such a program can post twice after a recovery.
- `MayLack`, which judges files that were set aside before a recovery with no epoch, and the guard on set-aside files whose log records trusted disks. Both are about stored data.
- `Roll.Strict`. It no longer decides who counts, but it is replicated state that nodes of 0.4 compare.

## Wrong guesses

- That the zero roll in `Roll.Carry` was only for 0.2. A range that is rebuilt empty has no old descriptor, and a unit test crashed.
- That the check for missed revocations was a plain feature gate. It also let a directory with no cluster take `init` and `restore` under TLS, which now has a flag of its own.
- That stored clusters could go on being opened as confirmed copies. A confirmation now starts an epoch, which can leave a slow node out. Format 1 does not record its last write, so that node saves copies and raises an alarm, though nothing was lost. The tests now open their directories as originals, which is also the path of a real migration.
- That the test of two releases covered everything. It left out transfers, feeds and continuous backups, which 0.2 lacked. They now run beside 0.4.
