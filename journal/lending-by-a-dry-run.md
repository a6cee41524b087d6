# A stopped replica lends by a dry run

## The problem

A damaged replica [stops before an entry of 0.1 and borrows](stopping-before-an-old-entry.md). Three of those rules could still lose a key although every record that it depended on was sound somewhere.

| Rule | What it cost | How it is known |
|---|---|---|
| A lender refused any record that an entry in between *could* change | A delete in a branch that never ran blocked a loan, so that no replica could work out a total | A test with three replicas did not serve within 29 s |
| After 30 s, each replica went past *all* the entries that it could not evaluate | One key that nobody had also cost four unrelated ones, which could have been borrowed | In a test, `recover` marked all four as lost |
| A salvage that asked for request IDs made the stopped replicas go on | After 1,024 keys they listed whole groups as lost, including keys that the salvage needed | From reading |

## The rules now

A lender evaluates the entries in between in a batch that it never commits. Where it cannot evaluate one, it treats that entry's targets as unknown. It lends whatever is neither damaged nor unknown. That is at least all that it would have kept by going on, so a salvage never needs it to go on. It keeps its last four dry runs, because peers repeat their requests.

A replica gives up one record at a time. Every other replica must have refused that very record, and no stop may have moved for 30 s. The wait remains because a peer that refuses may be borrowing from a third. The replica then goes past the entries that depend on the record, and still stops and borrows for any other.

| Other option | Why not |
|---|---|
| The borrower says that it changed nothing in between | It may have applied those entries before the crash, and been damaged afterwards |
| The furthest replica lends each entry's writes to those behind it | Every sound replica would have to keep them, durably, in case it later found damage |
| Never go on without `recover` | `recover` works from one copy at a time and cannot borrow, so it would lose the unrelated keys again |

## Why `ForceReplay` and its limit of 1,024 keys stay

Something must get past an entry whose input no replica has. The list of losses is searched in order at each read and rewritten at each addition, so listing the targets of 100,000 entries one by one would take quadratic time.

A key can therefore still be marked as lost, although its inputs exist somewhere, in these cases. All are from reading.

- Some record is on no replica, and the node has listed more than 1,024 keys. Each further entry that depends on a lost key then costs that replica its whole key group.
- An operator runs `recover` before the replicas have finished borrowing. Each record that nobody has takes another 30 s.
- The furthest replica has lost a key that it had already written, and working it out again needs records from two replicas that stand at different entries, or from the furthest itself.
- A node has also lost the block that holds its ranges' descriptors. It goes past its stops to rewrite those.

## Tests

`TestAKeyIsLentPastAnEntryWhoseOtherBranchWouldChangeIt` and `TestAKeyThatNoReplicaHasCostsOnlyTheKeysThatDependOnIt` in `internal/store` failed before the change. `TestAStoppedReplicaLendsWhatASoundOneWouldStoreAndChangesNothing` in `internal/storage/state` compares the bytes.
