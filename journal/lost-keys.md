# Lost keys are unavailable, and never absent

## The problem

0.2 had three ways to lose keys: a gap in a partial backup, keys that are damaged on every replica, and a range with no replica left. Each ended in a range that served, and had no record of what it lacked.
The keys read as absent. A ledger takes an absent balance for 0 and an absent post ID for a new post, so it gave wrong balances and took old posts again, while `status --check` passed.
The manual told operators to keep traffic away from those merchants, and to put the keys back by hand. Three fault tests required the wrong answer.

## Where the mark lives

| Option | Why not |
|---|---|
| Leave the range down | A range holds many merchants, and one bad block would stop them all. Damage is usually a few keys inside one key group, where no split can go |
| A list in a system range, cached by each node | A holder with a stale cache answers wrongly, and a recovery is just when the system ranges may be down or rebuilt |
| A special record under each lost key | Nobody knows which keys existed. A record for a whole span would cost every read a seek to look for one |
| The range's descriptor | It travels in routes and refusals, and the routes of 120,000 ranges are kept to about 35 bytes each |
| **The range's progress** | Chosen. It is saved with each write, sent in snapshots, copied by splits and recoveries, and covered by the scrub's checksum, so most of what the mark must outlast needed no code |

A backup does not keep the progress, so the export's header lists the spans. Only such an export has a new format number. 0.2 then refuses exactly the backups that it would restore wrongly.

## What is refused

The first idea was to list the keys that each kind of operation can touch, and compare them with the spans. That needs a case for every operation, and is too wide for a branch that does not run or a scan that stops short.
Instead the check wraps the view through which a batch reads. Every operation reads what it writes, even a put, which needs the key's version. So a batch fails exactly if it looked at a lost key, and a new operation cannot forget the check.

A refusal is not recorded under the request's ID, so the same request succeeds once the keys are back.

## Ending the loss

A command that only releases would leave a moment, between the release and the operator's puts, in which a balance reads 0 and a post starts a new history. Letting a put end the loss of its own key has the same flaw for a ledger, and lets any client hide the loss by accident.
So one log entry stores keys from a backup and ends the loss of their span. A release is that entry with no keys. It is an ordinary write with one more field, and so is ordered, inherited by a new leader and replayed like any other. It is logged under a kind of its own, so that a program which would overlook the field cannot apply it.

One trap: a replica's state runs ahead of its engine. A read that saw the loss ended before the engine had the keys would find them absent. The holder therefore withdraws its grant until the engine has the entry. `TestAKeyThatIsBeingRestoredNeverReadsAsAbsent` stalls the engine at that point.

## What stays as it was

`recover` still gives keys with no copy a range only with `--create-empty`. Doing so by default would give them a clearer error than a timeout, but a disk that turns up later could then no longer be recovered from, since the range would count as healthy.

Before an upgrade from 0.2 is final, nothing is marked: 0.2 would ignore the field, answer "absent", and fail the scrub's comparison. Refusing to recover would be worse than 0.2, and a cluster that has lost its majority cannot finalize. The plan says which applies.

## The earlier command

An independent test, by a model, ran 0.2's `restore --partial` against nodes of 0.3. That command marks nothing, so the gap read as absent and a ledger there paid old posts again.
The first response was a warning in the docs, since a node cannot tell a gap from an empty range. Now the call that opens a restored cluster must say that its gaps are marked.
So 0.2's command cannot finish any restore on new nodes, whole ones included. The new command goes on from where it stopped.

## Cost

A range with no lost keys stores the same bytes as before, and a read or write pays one comparison with nil. In five alternating runs of `BenchmarkLedger/balance/zipf` with 20,000 merchants, on four cores of a busy machine,
a read took 1,039 to 1,339 ns before and 1,058 to 1,178 ns after, with one allocation in both.

## Tests

`TestABatchFailsExactlyIfItDependsOnALostKey` in `internal/rules/batch`, `lostkeys_test.go` in `internal/store`, and `TestTheGapOfAPartialBackupStaysLostUntilItIsRestoredOrReleased` in `internal/ops/backup`, which asks on every API.
On real processes: `TestARangeThatIsDamagedOnEveryReplicaLosesOnlyThoseKeys`, `TestRangesWithNoCopyAtAllStartEmptyOnlyOnRequest` and `TestWithRangesDownABackupNamesThemOrSavesTheRest`.
