# Steady replication

## The problem

A post is stepped through the Raft library on five replicas, and a lease's renewal is too. A node has 6,667 groups, so the library's structures are nearly always out of the
processor's cache. The library also made more than half of a node's allocations on `night`.

Bypassing it means a second copy of the rule for commits, where a bug could lose a write. So the condition for keeping a bypass was that it saves a tenth of the CPU.
[It had been declined once](driver.md#what-is-left), on the profile of `day`.

## The options

| Option | Verdict |
|---|---|
| Drop a steady group's `RawNode`, and build a new one when something unusual happens | The prototype's. Building one took about 30 µs, which a failover would pay on every voter. A leader had to win a staged election again |
| Move the library's indexes by writing to its private fields | Not built. It would depend on the layout of one version of the library |
| Keep the `RawNode`, and tell it of entries late | Chosen |

A group is *steady* while its term, leader and voters stand, and each entry follows the last. It then appends, acknowledges, commits and applies by itself.
Before the library is given anything else, it gets all those entries as one append, followed by the acknowledgements. Whatever it then wants written or sent already has been, and is dropped.

That uses only the library's public calls. It also makes the library a checker: the node panics unless it reaches the same commit index. That check comes after the fact, so it would
expose a wrong commit and not prevent one. The library is never more than 128 entries or 128 KiB behind, so its window for each follower still works.
Votes, pings, refusals, changes of membership and unproved voters' acknowledgements all go to the library.

## What it gains

One build ran with the bypass switched off and on, under [these conditions](driver-ticks.md#method).

| | Off | On |
|---|---|---|
| `night`, µs a request, before the driver took turns | 415, 412 | 390, 378 |
| `night`, once it did, with a tick of 1 ms | 379, 364 | 333, 325 |
| The same while the host withheld much CPU | 413 | 424 |
| The same on a machine that other work shared | 381, 377, 446 | 317, 354, 343 |
| `day`, before the driver took turns | 186, 191, and 234 disturbed | 182, 192, and 208 disturbed |
| Allocations a request on `night` | 53 to 57 | 25 |
| A busy node's memory on `night`, MiB | 460, 457 | 439, 431 |
| An idle node's cores | 0.091 | 0.075, 0.072 |

So it saves 11 to 12% on `night` beside the other steps, which only just meets the condition, and about a sixth of an idle node. **On `day` its gain is within the noise.**
The profile had promised about 9% there.

**A takeover costs a little more**, since each voter first brings its library up to date. In two runs of `go test ./internal/store -run xxx -bench 'Takeover$' -benchtime 5x`, a voter took 25.9 and 22.5 µs
for each range against 22.3 and 19.7, and the successor 75 and 59 against 68 and 61. For 1,333 ranges that is about 4 ms more on each voter. Groups that have run for longer have more entries
to replay, which was not measured. The replay could be done while the leader is only suspected.

## How it was checked

`TestGroupsMayLeaveTheirSteadyStateAtAnyMoment` takes the smallest steps of two to five replicas in a random order, and requires that each applied entry is on a majority of disks and on the applier's own.
Eight bugs were planted in `steady.go`, one at a time:

| Planted bug | Caught |
|---|---|
| One voter fewer commits | Yes |
| The leader counts its own entries before they are synced | Yes |
| Entries apply before they are synced | Yes |
| Entries that commit during a replay are never applied | Yes |
| An unproved follower counts; an unproved leader counts | Yes, both |
| The previous entry's term is not compared; a log that ends in an earlier term becomes steady | **Neither at first.** `TestAFollowerRefusesAnAppendAfterAnEntryOfAnotherTerm` was added, and catches both |
