# A snapshot proves that it descends from what it replaces

## The problem

Disks are trusted under `--trust-disk`, and until an upgrade from 0.2 is final. If one is restored all the same, a range gets two histories, and both must be saved and reported.
An append shows the conflict, because Raft compares the logs. A snapshot has no log. One with a later term and a higher index looked like the future of any replica, and replaced it.

Earlier fixes had each recognised one more sign: [a parent that leads](bugs/halves-replace-the-other-history.md), [a parent in an election](bugs/a-half-arrives-before-the-fork-shows.md), and
[word of the old disk](bugs/word-of-a-rollback-is-lost.md). With none of those signs, a test on a simulated clock lost acknowledged writes to a right half's snapshot, and to the range's own.

## Options

Only the first and the last were built.

| Option | Why not, or why |
|---|---|
| [A half waits for its parent's own range](attempts/no-snapshot-displaces-a-trusted-replica.patch) | The parent's own snapshot then loses the same writes. And a right half has no majority for as long as the left half has none |
| Save a copy before every snapshot | Each replica that is only behind raises an alarm, and takes twice its space |
| Save one if the rolls name different incarnations | It does the same after any power cut, and there are no names until an upgrade is final |
| A running hash of the log | The sender would need its value at every index where a follower may have stopped |
| The first index of each term | Two histories often use the same terms at the same indexes |
| A list of leases in the replicated state | Every write saves that state, and replicas compare its checksum, so it would cost every cluster and could not work beside 0.2 |
| **A list of leases beside the replica** | It is written once for each lease, only where disks are trusted, and replicas need not agree on its length |

## The rule

One process that leads one term writes only one log, and a restored disk starts a new process. So two states under the same lease agree up to the earlier of their last writes.
A *lineage* has two numbers for each of the last 128 leases: a checksum of its term and holder, and the index of the last write when it ended. Halves inherit it, and snapshots carry it.

The receiver looks up its own lease, by sequence number. It needs no lineage itself, so this also protects remnants, and replicas that 0.2 wrote.

| The snapshot's lineage | Then |
|---|---|
| has that lease, with at least the replica's last write | The snapshot is installed |
| has another holder there, or ends the lease before that write | The replica is saved and stops. A remnant is saved and then replaced |
| does not reach that lease, but the last write is the same | The snapshot is installed |
| is full, and begins later | The replica is most likely only behind. It is saved and then replaced, and its range needs no operator. A system range is not saved |
| was not being kept then | The copy is [saved with no alarm](#what-a-lineage-cannot-trace), and then replaced. Otherwise every rolling upgrade would raise alarms |

A peer's notice that a replica has been removed carries the lineage too, and stops a replica of another history before it deletes anything.

## Wrong guesses

- That such a proof needs a new format, and so could not work before an upgrade is final. Release 0.2 ignores bytes after a note's list of births, and unknown fields of a descriptor. It also
  rewrites that note when it installs a snapshot, which is just when a lineage would become false.
- That snapshots were the last way to lose a history. Removals lost it in the same way.

## What it costs

By default no lineage is kept, and nothing more is stored or sent. Each acquisition looks at the node's peers once, to see whether any trusts its disk.
Where disks are trusted, each acquisition writes one record of about 8 bytes a lease, and a full lineage takes 2 KB of memory. The effect on a failover at full size was not measured.

## Checks

| Check | Result |
|---|---|
| `fork_lineage_test.go` in `internal/store`, under `--trust-disk` and at version 2: a range's own snapshot, a half's, a remnant, a peer's removal, and a replica that is too old | All pass. With the comparison turned off, all four tests fail |
| The simulation's scripts and 100 seeds, with lineages forced on everywhere and each comparison of a snapshot counted | 6,576 proved descent, 127 were across epochs, and none raised an alarm |
| The fault tests of forks, and those of upgrades, which run the real program of 0.2 | Three runs of each passed before removals carried lineages. Afterwards three more runs of the first passed, and one of the second |

An independent test, by a model, later saw a copy that had been removed under 0.2 go with no file, in 4 runs of 10. That is right. A peer that restarts on the new program applies its log again, and so lists leases that ended under 0.2.
In six runs with more logging, the copy went in just the three in which that list had its lease, and a later last write. With a real fork under 0.2, the lost write was saved and reported in ten runs of ten.

## What a lineage cannot trace

Lineages left four ways to lose writes, if no node could tell of the restored disk.

- A snapshot from 0.2 has no lineage, and one from 0.3 lacks the leases that ended while its sender ran 0.2.
- A removal that is read in the directory, or heard from 0.2, is only a descriptor.
- A last write whose commit no surviving replica recorded looks exactly like one that was never acknowledged.
- Copies of different recovery epochs are compared by position, so `recover` took the other history for an earlier one. This was first only a guess from reading.
  A test then lost the write in two ways: to the rebuilt range's snapshot, and to a range that the node rebuilt from other files.

| Option | Why not, or why |
|---|---|
| Fetch a lineage from the range's members before a removal | The node may have no connection to any of them, and its disk stays full while they are down. It closes only one of the four |
| Let a lineage span a recovery's leap in the sequence | It would report the fourth, but it changes a stored format, and a removal from the directory would still lose the copy |
| Make a kept copy of everything that is untraced | `status --check` would fail after ordinary failovers and in rolling upgrades, and a node that is far behind would need twice its disk |
| Save it with no alarm, and delete the oldest files at a bound | A large node would delete its own evidence within a minute of returning |
| **Save it with no alarm up to a bound, and delete no copy** | One rule covers all four. Beyond the bound a copy becomes a kept copy, except in an upgrade, which must not fill a disk |

Only the last was built. While the node or a peer trusts its disk, user keys go only if something traces them into the history that replaces them. Otherwise they are first saved in `untraced/`. These count as traces:

- A lineage, or the replica's own log.
- A notice of removal from the very process that holds the replica's lease, in that lease's term. Without this, a move that a node of 0.2 leads could save a copy.
- After a recovery, the same size and time of the last write. Without this, every survivor would save every rebuilt range. Version 2 has no such times.

A snapshot waits for the file and is then installed, so it is not sent twice. The end of a log is saved in the background, because holding back the new leader's append would slow a failover.
Copies are saved one at a time. At first each had its own worker, so all those of a returning node could find room before any had taken it.
A node whose upgrade is final, and which knows of no trusted disk, does none of this.

| Check | Result |
|---|---|
| `fork_untraced_test.go` and the tests of last writes, in `internal/store` | 20 runs of 20 pass. With the rule turned off, every test of a loss fails. With either of the last two traces turned off, the test of needless files fails |
| The fault tests of forks and of upgrades | Two runs of each passed on four cores. A look at the nodes' directories every 2 s during the second found two untraced copies and one file of writes |

The cost at full size was not measured.

## What remained

Untraced copies raised no alarm, those beyond the bound were not saved in an upgrade, and files that were set aside were compared by position alone. [A later design](one-way-to-discard-a-copy.md) closed all three, and removed the bound.
