# Rules against false alarms silenced true ones

Found by independent tests and readings of [the rule for discarding copies](../one-way-to-discard-a-copy.md), by models.

## How it showed

A restored, trusted disk lost writes. They were saved in `untraced/`, and `status --check` passed.

| Cause | Fix |
|---|---|
| A file did not await a voter that this node had never seen a bare majority need. Another majority may have needed it | The list of such voters is gone. A file awaits every voter that has not been replaced |
| The others spoke for a replaced voter, but forgot what they had seen of it when they restarted | Each node keeps its peers' starts in the file `hearsay` |
| Only the witness learned of the rollback, although the file can be on the other side | A handshake also says how far the caller saw each third node write, so both sides can compare |
| Any number of voters could be replaced | Those that are left must be a majority |
| A copy over 128 leases behind became quiet, where 0.3 kept its alarm | It is a kept copy again, whenever a fork is possible |
| After 32 starts a node's history no longer reaches what a witness saw, and it passed by the length of its log | It still takes part, but the witness keeps the alarm for files that it is a voter of |

One alarm was false. A file could await a live voter with which the node no longer shared a range, and so exchanged no frames. The node now asks the awaited voters for frames.

Refusing a node after 32 starts was rejected, since one crash loop would then shut out a sound disk. A longer history would only move the limit.

## What it costs

Where disks have been trusted, a node writes one small file after each start of a peer. A harmless file keeps its alarm while a voter is down, and for good after 128 leases or 32 starts. None of this was measured.

## What remains

A disk that is restored from its witnesses' last 100 ms leaves no trace. Every disk then holds exactly what it would if the write had never reached that voter, and had never been acknowledged.
So any rule that raises this alarm also raises it for each write in doubt after a power cut. Only a second sync before each answer would tell the two apart. The write is saved in either case.

Nodes of 0.2 and 0.3 keep no hearsay on disk, and a node of 0.4 loses that of its last 100 ms. A suspicion after 32 starts is only in memory, so a restart of the witness ends it for every file but those saved meanwhile.
These are `restore-from-the-last-moment`.

## Tests

Each failed without its fix. In `internal/store` they are `TestAnAlarmAwaitsEveryVoterThatMayReturn`, `TestOnlyAMajorityWithNoSuspicionSpeaksForReplacedVoters`, `TestACopyThatIsTooOldToTraceRaisesAnAlarmWhileDisksAreTrusted` and `TestAnAlarmEndsThoughItsVotersAreNoLongerPeers`.
In `internal/net/transport` they are `TestBothSidesOfAForkLearnOfItAfterTheyHaveRestarted` and `TestANodeIsSuspectedIfItsHistoryNoLongerReachesWhatWasSeen`.
`TestWhatANodeHasSeenOfAPeerOutlastsBoth` in `internal/node` covers the file `hearsay`.

`TestASurvivorTellsOfARollbackWhoseNodeHasGone` was also run once with its survivors restarted. The witness was told with the fix, and not without it.
