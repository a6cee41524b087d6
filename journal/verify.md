# Checking the promises from outside

## The problem

A checker is worth only the bugs that it can catch, and it must keep up for an hour. Porcupine's search is exponential in
the requests open at once, and a write of unknown outcome stays open for good. A caller that gives up after 500 ms makes
two of those a second during an outage.

## Keeping the search small

Only the chosen design was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Close an unknown write after some time | A write that lands later is legal, and would be called a violation |
| Send it again under its ID until it is answered | That makes it happen, so the client's "unknown" is never tested |
| Order the writes by the revisions in their responses | It takes the store's word for what is being checked |
| Cut one long history into windows | Open writes cross every cut |

Chosen: each round has 16 new key groups, each a history of its own, with five callers that wait for their answers. Past
ten open writes only the two patient callers still write to a group, and the rest go on reading, which is what finds a
stale holder. Half the writes, and all past the fourth open one, also add 1 to a key of their own. A missing mark takes an
unknown write out of the search, and marks show a lost, doubled or wrongly refused write long after its value is
overwritten. The other half stay unmarked, so that one-operation batches are tested too. After its round a group shrinks
to its last state, open writes and marks, and is read once more at the end.

The longest search in the runs below took 0.06 s.

## Overlaps and recovery

A poll or a response proves service at some instant between its send and its return. So a lease is known to have begun by
its earliest return, and to have lasted until its latest send. Only these inner bounds are compared, and a slow machine
cannot cause a false alarm.

Recovery is the longest gap between sightings of any range, through the return as well. Timing only the victim's ranges to
their first new lease would miss a range that loses it again, or one whose holder is slow and never counted as failed.

## Losing unsynced writes

Holding unsynced writes in memory would put a copy on the path that the benchmarks measure. The lab instead notes each
file's length at each sync, for one `fstat`. On a power loss the node blocks its syncs, cuts its files back and kills
itself. `verify` slows syncs by 100 ms first, so that there is something to lose.

## Planted bugs

Each was a one-line change in a scratch copy, run with `--seed 1 --duration 0`.

| Change | `--faults` | Caught by |
|---|---|---|
| A holder serves without vouchers | `pause,isolate` | 65 overlaps, some of 0.7 s; 6 of 16 groups not linearizable |
| Request IDs are not looked up | `isolate,deaf,pause` | 18 writes applied more than once; 8 groups not linearizable |
| The client never says "outcome unknown" | `deaf,slow-disk` | 10 refused writes happened; 5 groups not linearizable |
| The log is never synced | `blackout` | No range had a lease again. The nodes gave up their disks as old, so the loss showed as an outage and not as a wrong answer |

A fifth served on the monotonic clock alone. `--faults freeze --seed 1 --duration 60s` caught it in its first round, and
in six rounds found 241 overlaps and 24 histories that were not linearizable.

The ledger's checks saw nothing of the first three, probably because its posts are idempotent and its client leaves a
cut-off holder. So the key-value callers, which stay with a deposed node or give up early, are needed as well.

## Runs

On a 32-core machine shared with other work, with 300 ranges. None of these runs broke a promise.

| Commit | Run | Load average | Rounds | Longest with no lease, system / user | Home |
|---|---|---|---|---|---|
| 7574793 | All kinds, 9 nodes, 315 s | 31 to 83 | 28 | 2.84 s / 5.75 s, both on a slow link | 4.3 s |
| 8a09852 | All kinds, 6 nodes, `--rtt 75,150,85`, 378 s | 49 to 110 | 31 | 1.68 s / 2.73 s | 4.4 s |
| f154410 | `slow-link,delay`, 9 nodes, 111 s | 46 to 76 | 10 | 1.86 s / 3.32 s | 4.5 s |
| 7ed308c | All kinds, 9 nodes, `--rate 4000`, 240 s | 69 to 126 | 20 | 1.55 s / 1.84 s | 8.2 s |

The hour at cc008ff, of 306 rounds, broke one promise: a system range twice had no lease for over 3 s, at worst 5.2 s, when its holder
lost power beside a node on a slow link. After a fix, 28 rounds of those faults took at most 2.1 s, and
the hour at 9097789 broke none.

## Faults that are more than a setting

The first kinds were each a list of the lab's faults. A late mount, a staging copy or a backup needs work before the round,
during it and after it, and has a right result of its own. Adding a flag for each to the round's code was ruled out on paper, since it
would have spread every kind over five functions. Each is instead an *episode*: up to five steps in one place, which the round
runs at fixed points. So it combines with other faults and operations without knowing of them.

| Decision | Why |
|---|---|
| Damage on many disks is aimed at planted values of 64 KB, with another on each side | In a small cluster one block holds the keys of many ranges. Random bytes on five disks could destroy every copy of a key, and then no store could be right |
| A repaired value is read from the node that had the damage | Otherwise the only evidence is the exit code of the store's own `scrub` |
| A node with a wrong byte is no longer wiped after its round | It must now repair itself. The wipe would hide that it had not |
| A thawed machine's `/v1/leases` is ignored until its restart | It cannot know that it slept. Its answers are still judged, and caught the first release |
| A backup is slowed to take 4 s, by the size of a first one | A quick copy is nearly one instant by luck, and is over before the round's other faults |

Each kind was run against the nodes of 6117f8f, on five nodes with seed 7, with only the hook for a frozen machine added to them.
That release refuses the present ledger's batches, so each run ended with its first round, and the ledger's verdicts say nothing.

| Kind | Caught in that round |
|---|---|
| `freeze-machine` | 9 histories that were not linearizable, and 2 leases that served over 6 s after their successors began |
| `late-mount`, `twin`, `bad-tables` | In each, two nodes gave up intact disks. One twin served |
| `old-machine`, `staging` | The copies served, and a range had no lease for 25 s |
| `neighbour` | The other cluster gained a node |
| `wrong-clocks` | Writes still failed after 86 s |

`split-crash` and `backup` were not run against it.

With 30 ranges and 300 requests a second, at load averages of 50 to 70, all kinds together broke no promise in 30 rounds on seven
nodes (seed 11) or in 34 on nine (seed 12). Nor did 42 rounds on five nodes that drew mostly the new kinds (seeds 31 and 32).
Writes succeeded within 1.2 s of wrong clocks being put right. In two of those rounds no bit was flipped, since the only victim
was stopped just after its value was written, and did not have it. A victim now serves its value first.

One false alarm was the checker's own. Callers that go straight to a node date their IDs by this machine's clock, and with
most nodes a year behind the store rightly refused those as being from the future. The checker took that code for nonsense.
In such rounds it now counts as a refusal, which must never take effect.

## Bugs found

- **A holder about 600 ms from its peers kept its leases for good, and served none.** It counts a promise for 600 ms from
  sending a heartbeat, so it was never vouched for, while its peers still heard it and its renewals committed. The first
  run only came near: 5.75 s on a slow link, with the holder's list of leases empty and no successor. Reading the timeline
  against the timings suggested the band, and `lab fault delay --by 600ms` showed 12 ranges unserved until the heal. Delays
  were drawn from 0.5 to 5 s and had missed it, so a third of them now fall between 0.4 and 1.2 s. Fixed in 728e412: with
  six delays from 300 to 600 ms, every lease then came back while the delay lasted.
- **A write to a killed node's socket ended the run.** Once a Go program asks for SIGPIPE, it gets it for sockets too. The
  demo had the same lines.
- **The lab could not start a node straight after killing it.** The process's lock was free before its ports were.

## The longest runs of 0.2

| Run | Result |
|---|---|
| Simulation seeds 1 to 10,002 at 676bbfb: 106 hours of virtual time, 333,000 faults | All passed |
| `verify --seed 17614954` at 676bbfb, for 55 minutes: 197 rounds, 3.7 million answers | No wrong answer. The longest times with no lease were 2.2 s for a system range and 2.7 s for a user range. Round 198 copied every node and took a backup, on a machine with 24 GB of disk. Nodes then found the disk nearly full, so writes were refused and the ledger's final reconciliation did not finish |
| `verify --seed 993514659` at ea1d3b5, for 25 minutes: 98 rounds, 1.7 million answers | Every promise held |
| [Power cuts](second-release-figures.md#on-separate-machines) to one, a region and all of 9 and 90 machines | 1.45 million acknowledged posts were all read back |
| [A separately written client and checker](independent-check.md#every-family-again) at 676bbfb: 325 rounds and six floods | No stale read, second holder or lost write. After one flood, service took 13 s to be normal |
