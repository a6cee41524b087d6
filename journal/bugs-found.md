# Bugs found, and how

Each has a script in `internal/testkit/sim/testdata` that fails when its fix is taken out (the one for
`bug_skipped_system_split` only on [the seeds that it names](bugs/tests-that-missed-their-bugs.md)). Other seed numbers are not given,
because any change to the store's timing gives a seed a different run.

## By the simulation

All were failures to recover or to restart. No seed has shown a stale read, a lost write or overlapping leases.

| Script | What went wrong | How it showed | Fix |
|---|---|---|---|
| `bug_skipped_split` | A voter that gets a snapshot of the parent from after a split, or leaves the parent before applying it, never has the right half. Only leaders sent snapshots, and without those votes there was no leader. **The range was unavailable for good.** | The most common failure in the first 300 seeds: no lease 10 s after faults eased | A node answers a pre-vote for a replica that it lacks, and the candidate sends its committed state |
| `bug_forgotten_leave` | Leaving a joint configuration committed, and the outgoing replica destroyed itself. The holder was then lost, and the others had not saved the commit index. They needed three of the old voters and had two. **Unavailable for good** if those disks were gone, or else until they returned. | 1 of 1,200 seeds | The outgoing replica's node answers from its tombstone. That proves the commit, so the group counts that voter as agreeing. It still needs a majority of the new voters |
| `bug_system_lease_never_placed` | After a renewal the keeper looked again in 500 ms, which is when a system range's next renewal is due. It never got as far as placement, so the lease stayed on an outgoing or draining replica for ever unless the first try worked. | 3 of 500 seeds never left a joint configuration | Look again on the next beat |
| `bug_stalled_leader_pings` | A leader answers a pre-vote with a ping, to remind a follower of itself. A leader with a stalled disk did so too, and each ping turned the candidate back into a follower until the leader resigned. | One stalled disk in an idle cluster left a system range without a lease for over 3 s, in 1 of 500 seeds | Only a leader that can serve pings |
| `bug_leader_removes_itself` | A new leader inherited its own removal, committed it and vanished. Its node stayed healthy, so followers waited for the lease in their logs to lapse. | 1 of 500 seeds: no lease for 10 s | It announces that commit, and resigns |
| `bug_hung_snapshot` | A snapshot that a partition left hanging blocked the next until the transport gave up, while a system range had no majority without it. | 2 of 1,200 seeds missed the 3 s limit | Snapshots to a peer that falls silent stop blocking others. A new leader sends one as soon as a follower turns out to need it |
| `bug_split_votes` | Two candidates whose pre-votes crossed backed each other and both stood. With a bare majority that splits the vote, and it could happen twice running. | 1 of 1,200 seeds missed the 3 s limit | The one with the higher replica ID withdraws, if the other's log is as good |
| `bug_skipped_system_split` | The right half's snapshot is refused until the parent has caught up on that node, and only the next campaign sent another, after a back-off of up to 4.8 s. | Seeds with two disks lost missed the 3 s limit, under 1 in 1,000 | A system range's candidate does not back off while a voter lacks its replica |
| `bug_first_snapshot_large` | The engine's format mark was not counted as a commit, so the flush before an ingest skipped it. A new node whose first write was a snapshot of over 1 MiB, and which then crashed, **could never start again**. | 1 of 10,000 seeds: "this is not a leasekeeper store". Only one seed in 20 has a range that large, and nearly every real range is | Count it |

## In the simulation itself

**"n1 disagrees with r2 generation 5"** failed seeds 2, 4 and 8 of 24 at 7dc11a0, the first commit after d2b7a2e at which
the simulation builds. All five replicas agreed with each other, and the simulation's directory was one generation ahead.
It learned descriptors from `Store.Leases`, where a holder with a split in its log shows the left half as proposed. When
that split was lost, the directory kept a descriptor that never existed.

| Commit | With that one line | Without it |
|---|---|---|
| 7dc11a0 | 3 of 24 seeds fail | 0 of 48 |
| 2180791 | 3 of 48 | 0 of 48 |
| 1e38ae4, which removed it | | 0 of 48 |
| 598806b | 2 of 48 | 0 of 24 |

So the line was the cause, and no change of schedule hid it. One of the failures at 2180791 read "n7 and n1 have different
keys". There a second split had taken the lost one's generation, so the check looked for a key group in the wrong range.
`bug_split_never_committed` loses a split on purpose, and fails with the line put back.

The store made the same mistake in one place: the refusal after a failed read of the disk carried the proposed left half,
which a client would have cached. It now carries the applied descriptor. That was found by reading, and `TestARefusalAfterAFailedReadNamesNoProposedSplit` shows it.

## By tracing late leases

`bug_campaign_while_backing` is a split vote that cost about 450 ms. [Late leases](late-leases.md) has that, and one more.

## Found by an hour of `verify`

**A node with a damaged table panicked instead of rebuilding itself**, twice in 18 rounds with a corrupted file. When the
damage was first read by a write, the store stopped with no commit, so the writer's iterators were still open, and Pebble
panics if it is closed then. A failed write now closes them (`TestFailedApplyLeavesNothingOpen`). An outgoing snapshot could
have done the same, so a stopping node now waits for those.

**A run stopped after 76 rounds** because a killed node could not listen again: the kernel had given its port to an outgoing connection.
The lab now chooses its ports below the kernel's range.

## By floods, planned work and other runs

| Bug | Shown by | Told in |
|---|---|---|
| A saturated loop never counted as short of CPU, and lost over half of the leases | A flood of nodes that had one core each | [refusing-requests](refusing-requests.md) |
| Outgoing snapshots emptied the block cache | A decommission under load that missed 400 ms in half of its runs | [snapshots-install](snapshots-install.md#posts-that-wait-while-a-cluster-shrinks) |
| A client's new requests starved those that were backing off | A reconciliation that timed out, and then a model | [refusing-requests](refusing-requests.md#old-requests-behind-new-ones) |
| A later term with no rival left a range leaderless, for 600 ms or until its lease lapsed | Tracing slow requests, and one simulation seed | [deposed-leaders](deposed-leaders.md) |
| `range split` gave up after 0.8 s on a range with no holder, and at once on one in another change | The independent check. Six loops of splits under traffic then failed 4 times in 584, and with the fix never in 580 | [independent-check](independent-check.md) |
| A lease sent again and again to a node that heard no majority was never served | A gap of 17 s in the independent check, and then scripts | [deposed-leaders](deposed-leaders.md#a-move-across-a-bridge) |

## By a second reading

| Bug | Shown by | Fix |
|---|---|---|
| A read that had waited a beat for a peer's clock was tried again only with a reply to the very latest request. With the nearest peer 150 ms away a later request had always been sent, so 65 unstamped reads of 100 failed after a second | `TestDistantClockPeerClearsEveryRead` | A read keeps its place until its reply comes, and the reply itself says whether it answers a poll |
| Copies of all five directories, made at one instant, proved each other current. Started after the originals had taken more writes, **they served the old values** | `TestCopiesOfEveryNodeDoNotProveEachOther` | A copy needs one peer that is not an unproved copy, so a move of the whole cluster takes `--moved` on one node |
| The one byte that said a record has a checksum was not itself covered. With a bit of it flipped the record passed for format 1, and `100` **was served with three bytes in front of it** | `TestNoChangeToOneByteOfARecordGoesUnnoticed` | Two zero bytes open the record. Format 1 has a zero in neither place, so either is enough |

## By a second reading of repair, the log and backups

| Bug | Fix | Shown by |
|---|---|---|
| A replica whose first entries were in a damaged write of the log, and which had only voted since, opened with an empty log. It could have helped to elect a leader without them | Replay doubts a group that first appears after a damaged write, as it does the others | `TestAVoteAfterADamagedWriteDoesNotMakeALogWhole` |
| A bad block of request IDs was listed as a loss of their groups' keys, so that the groups would be refilled. `recover` believed the list, and dropped keys that were sound | The list tells the two kinds apart. A rescue keeps the keys, and raises the range's mark past the lost IDs, since their retries would otherwise apply twice | `TestRescueDropsOnlyTheKeysThatAreLost`, `TestRetryAfterARescueAppliesOnce`, `TestRecoveryFromLostRequestIDsKeepsEveryKey` |

## By testing what a reading had only suspected

[last-gaps](last-gaps.md) has the options.

| Bug | Fix | Shown by |
|---|---|---|
| A backup copied one replica, so a value that was wrong there went into it | A second replica's pin must have the same checksum | `TestABackupTakesOnlyWhatASecondReplicaConfirms` |
| A changed record of format 1 was served if its replica got the lease | Such a replica matches a peer first, and then gives its records checksums | `TestAChangedRecordOfTheFirstReleaseIsNeverServed` |
| Old copies of three voters were proved by two peers that had been down, and served under a lease that had been given out before | Unproved copies may not be any range's majority | `TestCopiesOfAMajorityAreNotProvedByPeersThatWereDown` |
| The guess that replaced a lost record of forgotten request IDs left out those that wrong clocks had made it forget early | The record has a second copy in a file. With both lost, the replicas are refilled | `TestIDsForgottenOutOfOrderStayForgottenAfterDamage` |
| A skipped write of the log took the bar on a lost node with it | Every write repeats the bars | `TestABarOutlastsTheWriteThatRecordedIt` |
| A skipped write could hold the only records of a split's right half, which would then forget its vote | Every write counts the log's groups | `TestADamagedWriteCannotHideTheRightHalfOfASplit` |

## By 10,000 seeds after quick failover

Two seeds failed at 9dc0d0d. Neither gave a wrong answer.

| Seed | Bug | Fix |
|---|---|---|
| 5325 | A damaged replica won an election with the votes of two that needed snapshots. It could not send them until it had salvaged its copy, and did not salvage until its first entry had committed, which needed them | A leader whose first entry has not committed in a second salvages anyway |
| 9560 | A new leader waited over a minute for a small snapshot that its predecessor was sending on a slow link | It waits only for ranges of 16 MiB or more |

The fault suite also found that a full node kept 100 MB of log and spare segments that it did not need, so deleting every key could leave it 3 MB short of taking
writes again. It now gives those up.
