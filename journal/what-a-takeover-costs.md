# What a takeover costs, and why our Raft stays

**A takeover takes the loops three to five times less CPU than in 0.4. The test that we set for our own Raft was five times, or 88 µs, and that is missed.** We keep it all the same, because the library would double what is left.

## The figures

`perf` sampled nine idle nodes with 12,000 ranges through each event, and their idle rate was subtracted. Two builds ran side by side, on two cores each of a Xeon machine that other work kept full.
These are µs for each lease, over all replicas. *Loops* is the time in `Store.Turn`, which is how 0.4's 440 µs was counted.

| | 0.4 | Before this page (1fd42def) | Now | Target |
|---|---|---|---|---|
| Takeover after a kill, loops | 476, 387 | 145, 191 | 138, 155, 83 | 88, and then 26 |
| The same, whole processes | 1,014, 549 | 166, 268 | 83, 279, 81 | |
| A region's cut, loops | 509 | 152, 147 | 140, 114 | |
| Its return, loops | 1,142 | 357, 396 | 353, 347 | 80 |
| The same, whole processes | 2,065 | 707, 712 | 524, 588 | |

The first run of 1fd42def had four cores to itself. In one process, with warm caches, `BenchmarkTakeover` takes 40 to 50 µs both before and now.

`test/bench/ranges cost` ran six times on an AMD EPYC machine, with two copies of the new build in each run. Its two clusters ran at once on four cores each, and its phases were 15, 8, 10 and 5 s. These are medians, with the least and the most.

| Whole processes, µs | 0.4 | 1fd42def | Now |
|---|---|---|---|
| Renewal | 89 (79 to 178) | 41 (38 to 52) | 30 (14 to 57) |
| Cut | 697 (96 to 804) | 143 (89 to 296) | 169 (51 to 383) |
| Return | 1,363 (671 to 1,586) | 781 (375 to 1,002) | 717 (346 to 956) |
| Takeover | 271 (133 to 575) | 140 (20 to 283) | 130 (-88 to 425) |
| Idle node, cores | 0.063 | 0.047 | 0.053 |

**That benchmark cannot measure a takeover.** Its 1,200 takeovers are 0.15 s of CPU, beside 2 s of idle cost that drifts by a tenth. The host also withheld CPU in three of the runs.
The new build's idle phase was not idle, since the nodes exchanged quick heartbeats for part of it, probably because retention reads its settings as a user would. That raises the idle node's figure, and lowers the others in its column.

## Where it goes

This is the profile of `BenchmarkTakeover`. No function has more than 3% by itself, except the instruction that fetches memory.

| Share, % | Of |
|---|---|
| 25 | Fetching replicas from memory, for about 40 visits to four of them |
| 20 | The keeper: a review on each follower, and two decisions by the winner |
| 16 | Applying entries, and sending what is ready |
| 7 | Raft's own steps, with their writes to the log's buffer |
| 5 | Decoding and encoding all eighteen messages |

The rest is the checks on each message, the change of leader, and the log's files. Real processes take two to three times as long over the same flat profile, since each step follows a sleep, with cold caches.
Half of a return is not in the loops' steps at all. Its leases go home in about 20 batches, and each costs every node several frames, syncs and wake-ups. The batches are small because a moving lease takes no writes.

**The floor** with a log and votes for each range is about 25 visits, at 1 µs with warm caches and 2.5 µs without. That is 25 to 60 µs. The prototype's 9 µs has no questions about the holder, no proofs, no keeper, and one pass over the rows for each step.

## The options

| Option | Gain | Verdict |
|---|---|---|
| One compact frame for a cohort's votes, appends and acknowledgements | At most the 5% above, since each range must still be visited | Not built |
| The allocator surveys only the replicas that do not plainly follow | Its reports fell from 26 to 8 µs a takeover | Kept |
| A peer's change is sorted out by the columns and cohorts | No review on a holder that loses a follower, and at most one on a replica that returns, where it had two or three | Kept |
| A leader checks its followers early though one is silent | By the code, one visit fewer for each renewal during a fault | Kept |
| A follower needs no review for a release | 12.4 reviews for a move, from 15.7 | Kept |
| A flat table in place of the map of replicas, and fetching ahead in long lists | The map's 5% has left the profile. No gain shows above the noise | Kept |
| Huge pages for idle nodes too | 8% of the loops' time, in one pair of runs | Not kept. Loaded nodes have them already |
| No review for followers that are not first in line | An estimated 8%. A follower that missed its naming as heir would stand 120 ms late | Not built |
| Votes shared by the ranges of a cohort | Most of the cost | The design rules it out |

Our wrong guess was that the eighteen messages were the cost. It is the visits, and the steps of an election fix their number.

## The decision

With the library, the same benchmark took [about 200 µs where ours took 100](own-raft.md#what-it-gains), and made 175 more allocations. Putting it back would add that 100 µs to today's 45, and bring back a slow path that lateness selects.
Fenced commits and the mending of lost elections are now built into our Raft, and it is 7% of what remains. [A region's return on two full cores](campaign-window.md) now seldom collapses, which was the test's purpose, though it still loses leases for a moment.

So it stays. The targets of 26 µs for a takeover and 80 for a return cannot be reached while each range holds its own election, and we have stopped working towards them.
