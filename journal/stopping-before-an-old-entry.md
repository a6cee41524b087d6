# A damaged replica stops before an old entry, and borrows

What may be lent, and when a replica goes on, [changed later](lending-by-a-dry-run.md).

## The problem

A log of 0.1 holds requests, which each replica evaluates for itself. In 0.2 a replica that could not read what one needed [gave up every key that it could change](bugs/old-entry-loses-its-group.md).
If each replica failed some entry that changes one key, such as a balance, nobody had that key, although every record that the log needed was sound somewhere.

On real processes: five nodes of 0.1 had 50 keys of one group in tables, logged five transactions that each put one of them and added to a total, and were killed. On each node a different one of those five values was damaged.

| Program | Result |
|---|---|
| 0.2 | The range was still down when the run gave up, after 25 s |
| 0.3 | In three runs of three, the total and all 50 keys were right. It served after 3.9 to 4.2 s, and `status --check` passed within 6 s |

## The rule

A replica stops before the entry. One that has stopped no later lends it the damaged records, as far as no entry in between can change them. The furthest can borrow from all, so it finishes, and has every key that the log changed.
The earlier entry objected that five replicas would stand at five entries, and a salvage joins only copies with the same writes. But only one has to finish.

The lender decides what is safe, since it holds the entries in between. A loan begins at the record that was needed, and ends before the first that may be wrong. Request IDs are records of the same store, so they are lent in the same way.

## Where to stop

| Option | Why not |
|---|---|
| Stop applying in the store's loop | The loop learns of the damage only later, from the worker. By then it may have applied splits and changes of members, and undoing those means reopening groups that have voted |
| Go on as 0.2 did, and keep a view from before the entry in memory | A restart loses the view, and by then the progress is past the entry. A restart must not cost keys |
| Go on, and store the failed requests and a second list of damage | Two new formats, in a cluster that is not finalized and may go back to 0.2 |
| **Hold the range's tasks in the applier** | Chosen. To the loop it is a slow disk under a damaged replica. Nothing new is saved: the progress is from before the entry, the log is kept, and a restart comes to the same place |

The two messages are new. 0.2 counts them as bad frames and does not answer, so beside it a stop ends by a snapshot, a write or the time limit.

## What could not be deleted

The plan was to delete the code that gives keys up, with its limit of 1,024 keys. It stays as `ForceReplay`, because three things must get past an entry that nobody can evaluate:

- `recover`, when a record is damaged on every replica. Otherwise one bad key would cost the rest of the log.
- A snapshot or a later write. Held tasks can include a split, whose other half would have no descriptor if they were dropped.
- A range in which nobody can lend. What an entry *can* change includes branches that did not run, so a loan can be refused where 0.2's salvage would succeed. After 30 s without movement, with every replica heard, the replicas go on as 0.2 did. While one is down they wait, since it may be the lender.

## Wrong guesses

- **That the others could go on as soon as one had finished.** The one that finished may have more damage, which no entry read. Going on through 1,100 entries made the others list the whole group, and with it that key. They now stay stopped, and lend to its salvage.
- **That a stopped replica should never campaign once a peer has finished.** With one of three down and the last entry only on the stopped one, nobody could be elected. It now holds back only when it has no unapplied entries. The first test of that read an index which only a leader keeps, so followers never held back and took turns to lead and resign. Random damage found it, at 2 of the first 12 seeds. With the fix 600 of 600 pass.
- **That a replica could wait for a leader before asking.** Followers forget a leader that takes no lease, so they never asked again. Now a replica that has unapplied requests just does not claim to have finished.

## What remains

A key is still given up if it is damaged on the furthest replica, and on each other one is either damaged or behind an entry that can change it and cannot be evaluated there. A put with a splice in its key counts as changing every key with that prefix.
If the furthest replica has also lost request IDs that no entry read, its salvage makes the others go on first. In both cases the key is [marked as lost](lost-keys.md) by `recover`, once the upgrade is final.

## Tests

`borrow_test.go` in `internal/store` runs whole clusters from logs in format 1. `TestAReplicaThatBorrowsEndsUpAsASoundOneDoes` in `internal/storage/state` compares the stored bytes.
