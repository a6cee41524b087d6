# A limit undid a part that had voted yes

**Found by** an independent test of transactions, by a model, in two forms. Neither needs a fault.

## How it showed

- An etcd `Txn` touched five values of 1 MiB, and then read the keys whose revision was at least a number a little ahead. At the vote that selected nothing. Writes to another group raised the range's revision, so at the commit it selected 5 MiB.
- A commuting part tested that 64 keys existed. An overtaking put made one of them larger, so the commit read more than 64 MiB.

Each time the other part applied and this one never did. The caller was told that its request ID was too old.

## Cause

A part is tried when it votes and run again when it commits, and both runs were under the limits that depend on data. The locks keep a part's *conditions and bounds* true. Nothing kept its *sizes* the same. The commit took any failure for keys lost in a recovery, and recorded the part as done.

## Options

| Option | Why not |
|---|---|
| Refuse, from the request alone, a part that selects by revision after it has written | It breaks harmless programs, such as one that puts a key and lists what has changed since an old revision. Stored records pass the same check when they are read, so one from 0.3 would count as damage |
| Make an overtaker wait if it changes the size of a tested value | It mends one form. A put under a spliced key reads whichever old value it lands on, which no lock covers |
| Lift every limit at the commit, and do nothing else | 1,024 scans of 8 MiB of the part's own writes would have to fit in one log entry |
| **Judge every limit at the vote, on the worst case, and none at the commit** | Chosen |

## Fix

The evaluator knows which run it is in. At the vote, a scan whose selection depends on the part's own revision counts as the largest result that any later revision could give. My first idea was to let the part's own writes pass every bound. That is not the worst case under `max_keys`: small keys that drop out make room for large ones. So it counts the largest keys among all that may pass.

At the commit no limit applies. A part that voted under 0.3 left no headroom, so if its result does not fit, the result is dropped and the writes are made. The caller is then told that the transaction has applied. A caller whose part a recovery has really lost is now told that, with the group's name.

**Cost.** A part whose result *could* pass the limit is refused, though it might have fitted. A commuting part's commit can read 1 MiB for each key that it names, if overtakers have grown them all since its vote.

## Tests

In `internal/store/participant`: `TestAPartCommitsThoughWhatItReadsHasOutgrownTheLimit`, `TestAPartVotesOnTheMostThatItsOwnRevisionCouldSelect` and the property test `TestNoRequestBetweenAVoteAndItsCommitUndoesThePart`.
The property test passed on the old code in its first two forms, because its large values were soon overwritten and its revisions were seldom crossed. As it stands, 8 of its 12 seeds fail there.
`TestAResultThatDoesNotFitCostsACommitNoWrite` in `internal/rules/batch` covers a vote of 0.3.
