# Merging ranges, and crossing many at once

## The problem

A queue with rising keys leaves empty ranges behind it. With ranges of 16 KiB, 300 jobs left 602 of them on six nodes. Each cost every scan a request, every delete a round of Raft, and its five nodes a renewal every 5 s, for good.

| | Ranges left | Deleting 300 keys | Finding the one key left, over the time before any job |
|---|---|---|---|
| Before | 602 | 20.1 s | 0.293 s, 22 times |
| Scans and deletes cross many ranges at once | 602 | 0.8 s | 0.323 s, 9 times |
| Ranges merge too | 2 | 0.9 s | 0.024 s, 1.3 times |

Each row is one run of the same script, on four cores of a busy machine, with round trips of 30, 75 and 45 ms. The second ran beside a test suite, and its first scan took 35 ms and not 13. So it shows **no gain for the scan**: the command was in the holders' region,
where a range costs 0.5 ms, and reading ahead needs a look at the directory. In a later test, a scan of 600 empty ranges took these times, in three alternating runs.

| The holders are | Before | After |
|---|---|---|
| In the region of the node that was called | 0.30 to 0.44 s | 0.09 to 0.13 s |
| 75 ms away | 5.2, 10.2 and 49 s | 0.42 to 0.44 s |

A scan takes its first four small ranges in turn, so the ledger's lists never ask the directory. It then reads up to 256 ranges at once, 64 KiB of each, and takes the answers in order.

## Choosing a protocol

Nearly all of the store leaned on one fact: a replica only ever loses keys. So the question was how little of that a merge could give up.

| Design | What it needs | Verdict |
|---|---|---|
| Line the replicas up, freeze the right range, and join the two on each node | Up to five moves for each merge. Every replica of the right range must be up, and must still be sound when its neighbour applies the merge, perhaps an hour later. A freeze must be called off if the left range changes, on proof that the merge can never commit | Not built. A damaged or restored replica would make a replica's state depend on more than its log |
| Make a third range from snapshots of both | Both stop for a snapshot's time, and the new range needs a first majority that no log gives it | Not built |
| **Seal the right range for good, and carry its contents in the left range's log** | The right range fits in an entry | Built |

Only small ranges are worth merging, so the last costs nothing that matters. The limit is 4 MiB. The two ranges need share no node, a node that goes down after the seal holds nothing up, and a replica's state still follows from its log alone.

A seal is final. Calling one off would need proof that no merge can commit, from a left range that may itself have split, merged and split again. And it would gain nothing, since that proof needs the left range to be served, and then the merge can finish.
So whichever range ends at a sealed one can always merge it, and any sealed replica can hand it over, with no lease.

## The rules

The model in `internal/testkit/mergemodel` has the first twelve, and finds a history that breaks a promise when any one is left out. It follows one key through 447,180 states. It was written from the design after the first code, and its steps for an override and a recovery only restate their rules.

| Rule | Without it |
|---|---|
| The holder stops serving when it proposes the seal | A follower has the range merged, and the holder answers an old value |
| A sealed range closes no time, is no backup's mark, and refuses a recovery epoch | Its last replicas outlive the merge. They would let a feed pass a write, give a backup old keys, or fence the live range |
| The left range notes the generation of the split that made its end (`EndSince`) | Contents that come late replace a range that has since been split off at the same key |
| Time, the lease's sequence and the backups' epoch go on from the higher of the two. So do the revision and the books | A feed misses a write, a sequence falls, or a backup has a write from after its instant |
| The closed timestamp goes back to the right range's, if that has transactions | A feed's mark passes a commit |
| A replica logs a merge only if its node has no later copy of the keys, and stands down if one arrives | It acknowledges later splits that it can never apply, so a half has fewer copies than its majority thinks |
| A recovery prefers the copy with the later merge (`Merged`) | The merged range's log may be the shorter, and in an earlier term |
| Replicas' IDs and logs' positions are compared only between descriptors with the same `Merged` | A stale replica of the right range looks like a fork, or like one that was removed |
| Before a merge applies, the replicas in its way apply their own committed entries | After a crash the left range may replay first, and delete the only local record of a split |
| A merge puts an empty write in the history for each side | The next write follows only one side's last, and a feed of the other sees a gap |
| The replicas' checksums are compared before the seal | One silently damaged copy replaces four good ones |

A merge ends the lease, as a recovery epoch does. That one step waits for the engine, loads the transactions and publishes the new bounds, for one more round trip. `range merge` took 0.25 to 0.31 s in twelve calls.

## What else had assumed that ranges never merge

- A continuous backup gave a deleted span only to the piece that had its start, and a shard of a restore read only the blocks of its own keys. **Deleted keys would have come back.** Blocks now say how far their spans reach. The command of 0.4 may go on saving the log after the upgrade, so a shard reads its segments from their start.
- The directory files a range under its end. A merged range deletes the entries inside it, and a read skips any that a late publication has put back.
- A backup's cut fails if a range was sealed before it and is merged after it. Under steady merging every cut would, so a node seals nothing for 10 s after a hold.
- `status`, `range list` and the console counted a range for as long as any node had a replica of it.
- Our own checkers took a merged range for one without a lease, and a key that came back to its first range for one with two holders. They now go by the key's lease sequence, which is stricter.
- Routes in clients, feeds' cursors, etcd's snapshots and the ledger's jobs needed nothing. They go by key, generation and revision.

## When the allocator merges

Only a range that it split off for size or load, once the upgrade was final, is *provisional*. Nothing records who made an older boundary, so those stay, with the 120,000 of a large `init`. `range split` at a provisional boundary makes it permanent.
Two ranges merge only if together they have half the size and a fifth of the load that split one. A range with keys must be quiet for 30 minutes, since its load may come back. An empty one waits 10 s.
Neighbours that are sealed at once are merged one after another, and serve nothing meanwhile. So each survey takes only half of the candidates, which keeps such chains short.

## Checks

| Check | Result |
|---|---|
| The simulation, with about 15 merges in a seed, beside splits, moves and every fault | 4,230 seeds on seven builds. One failed, and the checker was wrong: a crash took an engine back to before a merge that its log still had |
| The black-box test for 4 minutes with four mergers, under kills, power losses, crash loops, wiped disks and backups | 450 merges, and all 42 promises held |
| `verify`, 58 rounds, with old disks, twins, damage, wrong clocks and cut links | No wrong answer. Twice its own watcher was wrong, as below |
| Three or four of six nodes killed amid splits and merges, and then `recover`, 8 times | Every key was right, after 11 to 22 merges in each |
| Three bugs planted in the real code | The simulation caught a merge that loses its contents, and a unit test caught one that skips the splits in its way. **A merge over a later copy passed 450 seeds**, so it now has a unit test |

## Wrong guesses

- The first version refused to seal a range that had any record of a transaction. In `verify`, with transfers running, few merges got through: 2 in one run of 13 rounds, where backups and placements were in the way too. Carrying the records took three lines.
- The allocator first tossed its coin inside the job, where a skipped turn counted as a success and reset the range's backoff.

- A caller that gave up between the seal and the merge left the range sealed for up to 20 s, since an idle allocator did not look. A seal now wakes it.
- `verify` counted the ranges once, when the faults ended, and then waited for a range that a late merge had removed.

## Limits

- A range of over 4 MiB never merges into the one before it, and nor do two ranges in different recovery epochs.
- While the left range is down, a range that was sealed just then is down too. `recover` rebuilds both.
- A restored cluster's boundaries are all permanent.
- A range is sealed only while all its replicas answer, and `node confirm` cannot finish a seal. [Each once hid a loss](forks-and-merges.md).
- A copy that an override went on without is saved whenever a merge lies between the two, even if it has no write of its own.
- A node that has lost a range's descriptor to damage keeps that range's log for good, if the range is merged before it is refilled.
