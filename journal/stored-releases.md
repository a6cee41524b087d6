# Stored clusters of 0.3 and 0.4, and a trial of `--migrate`

**Problem.** No directory or backup of 0.3 or 0.4 was stored. Only tests that built those releases from history covered their data, and those were about to go with rolling upgrades from 0.3.

## What is stored

`internal/node/testdata/books` wrote seven archives, of 3.3 MB in all, with each release's own program and package `ledger`. Most of that is the five Raft logs.

To catch transactions at every stage, it starts twelve transfers 60 ms apart over links of 60 ms, and then isolates every node. Four had been answered, and seven parts held locks. Isolation is what keeps them open through a clean stop. The same wave, left to finish, gives each backup a moment in the middle of transactions.

Keys are compared with their versions and revisions. Those of the transfers under way cannot be, so an answered one must have both legs, and any other both or neither. A repeat must then leave each applied once.
An unfinalized 0.3 has no transactions, holds or continuous backup, since a cluster at version 2 refuses them.

## Trying to break the migration

A model that had not written it ran five real nodes of an old release, wrote 30 keys, and killed them, one ten writes before the others. Each case ran once for each source, and read every key back before and after finalizing, except the last, which did not finalize.

| Case | From | Result |
|---|---|---|
| The flag is left out, then given, then given again to some nodes | 0.3, and trusted 0.3 and 0.4 | The node exits with its files unchanged. It then opens whole |
| Each node is killed 14 times as it starts, during and after the copy, and then all five three times | 0.2, 0.3, and trusted 0.4 with and without a reboot | Whole |
| One node is late | 0.2, 0.3 with and without a reboot, and trusted 0.4 | Four nodes serve, except from 0.2 or after a reboot, when they wait for the fifth. Whole |
| One node is started on the old program | 0.2, 0.3 and trusted 0.4 | The same. Whole once that node is migrated |
| `before-migration/` is used as the directory | 0.2, 0.3 and trusted 0.4 | Whole, after `node confirm` |

It found two things, neither of which loses data:

- Release 0.4 still opens a migrated directory of a 0.4 that trusted its disks, since the stage stays at 4.
- The stored clusters are copies, so their tests confirm all five nodes. A node that stalls is then left out of a new epoch. With `format-1.zip` it saved conflict files although nothing had been written, in one of two runs that paused it for 5 s. The same error failed `TestStoredDirectoriesAreServed` once on an overloaded machine. The cause of that false alarm was not traced.
