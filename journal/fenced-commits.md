# Fenced commits, and elections that are lost less dearly

## The problem

A takeover did three things in turn. It waited for the timeout, held an election, and waited for the old holder's promises. Only then did it log its acquisition, which took one more round trip.
A voter's wait was timed from the arrival of its answer, which added that voter's round trip to the promise. On one machine a kill cost 225 to 248 ms against a target of 230, and a region 343 to 416 against 350.

## The rule

A winner logs its acquisition at once. If the last holder may still be serving, the entry is marked early, and **no leader that has it commits anything until that holder has stopped**. The check is in `commitAgreed`, the only place where a leader's commit index rises.

| Question | Choice | Why not otherwise |
|---|---|---|
| What is held back | The commit | If only the answers are, a third leader asks only about the second and serves beside the first. The model shows that in its 15th history |
| Whom a leader asks about | Only the applied lease's holder | The first design asked about every holder in the log, with an inquiry for each. But a leader acquires only over an acquisition that it has applied, and entries carry their sender's commit index. So one inquiry is enough |
| How a later leader knows | A mark in the entry, behind the upgrade's gate | With no mark, each acquisition of 0.4 would raise a fence too, and an upgrade would change how old logs commit |
| Names of rebooted replicas | A leader that has some to log waits as before | Replicas with no leader commit those entries by themselves, and would take the acquisition with them. The design had missed this. We found it by reading every caller of `CommitThrough`, and the model now shows it in its 1,285th history |

An answer is now dated by the last heartbeat that earned a promise. The date travels in two fields that 0.4 sends as zero and ignores, so it needs no gate.

## What each change gains

These are a write's waits in the simulation, in ms: the median and the worst of 8 or 12 seeds. It has nine busy nodes, round trips of 30 ms between neighbouring regions, and a write every 2 ms to one key.

| Fault | Before | With the fence and dates | And mended elections | And closed connections |
|---|---|---|---|---|
| The process crashes | 210, 216 | 210, 216 | 210, 216 | **171, 183** |
| It pauses, or its machine dies | 212, 218 | 212, 218 | 212, 216 | |
| Its disk stalls | 223, 230 | 216, 230 | 216, 230 | |
| A region goes silent | 288, 313 | 288, 314 | **254**, 309 | |
| Its processes crash | | | | **208**, 307 |
| A node dies 70 ms after its link to the heir | 445, 472 | | **299, 307** | |
| A region dies 70 ms after that link | 376, 388 | | **289, 312** | |

**The fence gains almost nothing by itself.** We had expected a round trip. But a promise is only 7 ms longer than the timeout, so the election already covered it. The fence pays where a promise outlasts the election: when a
slow voter's is long, when the timeout is cut short, and in [a planned move](moves-that-keep-serving.md). On 45 loaded machines, 7 of 30 successors' slowest ranges had waited 28 to 442 ms for promises before they began to commit.

### Votes that say where the log ends

The trace of a region's loss had a commit of 85 ms where one round trip is 30. The far voter is sent its entries once a tick, and relays carry only entries that have not applied, so it was behind in every busy range.
The winner's first append was refused, and the second took another round trip. A vote now says where the voter's log ends, and counts as an acknowledgement of that much. No such entry is of the new term, so it commits nothing.

### A refused heir stands again

A voter that refuses a candidate for lacking entries now treats the request as a fetch. The candidate takes them once it can no longer win, and stands again with no pre-vote, since the voters have left the old term already.
That costs one round trip, and keeps the lease at home. Before, a voter in another region waited 100 ms and then held a whole election. This replaces the rule by which a voter that no majority could do without campaigned at once.

None of those 30 successors on 45 machines had campaigned twice for any range. So this mends a rare case, and not the usual tail at full size, which is the work of the elections themselves.

### Closed connections

The kernel closes a crashed process's connections. A peer that sees that suspects it at once, and times it out as soon as three others have seen the same. That proves nothing, so the promises run their course, but the election and the commit now fit inside them.
It reuses the rule for taking others' word, and has no false alarm from a hiccup. **It does nothing for a pause, a stalled disk, a cut or a machine that loses power.**

Nor does it help a large process. The kernel frees memory before it closes connections, which with ordinary pages took 9 ms for 200 MB, 69 ms for 1 GB and 189 ms for 2 GB. From about 1 GB the timeout comes first. With transparent huge pages, 2 GB took 25 ms.

### One stall no longer lengthens a busy node's timeout past 250 ms

At full size one stalled sync had given a node 636 ms for a minute, and its 1,807 ranges were the last to fail over. It now takes two long gaps. The price is that a busy machine which keeps stalling for over 250 ms loses its leases twice, and not once.
This was not measured on real machines.

## On real nodes

`test/bench/failover --parts loaded` ran nine nodes on 32 cores, with 12,000 ranges and 40,000 requests a second. The two builds took turns three times, with two trials of each fault. The later one also has other work on the cost of ranges and on slow nodes, so the gain is not this entry's alone.

| Worst wait, ms | 1fd42def | 65dcad3b | Target |
|---|---|---|---|
| Kill | 363, 280, 248, 291, 237, 303 | 237, 289, 203, 283, 205, 273 | 230, **missed** |
| Pause | 340, 269, 292, 232, 239, 243 | 316, 244, 315, 235, 260, 229 | 230, **missed** |
| A region killed | 513, 407, 398, 392, 1,027, 358 | 438, 430, 301, 323, 383, 296 | 350, **missed** |

The host withheld CPU in each build's first run, and most in the old one's. A time limit cut the old build's final checks short. The new build had no wrong answer and no failed request.

**What stands in the way is the storm.** In the successors' logs, the slowest range of a node's failure had an election of 41 to 64 ms and a commit of 41 to 70, where one round trip is 30. A region's had 52 to 117 and up to 190, where it is 45.
In one trial two ranges campaigned twice, and that successor's slowest election took 103 ms. Closed connections took about 30 ms off the detection of the first kill in two runs of three, and little or nothing off the second.

With `--profile marketplace` on a small cluster at 6,000 requests a second, the worst payment took 395 ms with no fault, and 555 ms through a pause and a kill. So a failover adds about as much to a payment as to a post. That was one run.

## An heir that stands on a neighbour's word: built, and not adopted

The plan was for the fence to hide the promise behind an earlier election. [This patch](attempts/heir-stands-on-a-neighbours-word.patch) has three switches for that. With the first, an heir at home stands once one other node in its region misses the holder too.
The second lowers a neighbour's timeout to 60 ms and leaves the promise at 100. The third sends neighbours each entry at once, since no relay could reach them in time.

These are a write's median waits in the simulation, in ms, over eight seeds.

| Fault | As landed | A neighbour's word | And 80 ms | And 60 ms | And entries at once |
|---|---|---|---|---|---|
| A pause | 212 | 203 | 226 | 207 | **178** |
| A stalled disk | 218 | 218 | 194 | 177 | **176** |
| An inbound cut | 249 | 223 | 237 | 225 | **218** |
| A pause of only 75 ms | **113** | 113 | 209 | 199 | 159 |

A shorter timeout gains nothing for a pause until the entries go at once, because the heir then stands before the relays come, and needs a second try.

Real nodes agree. These are the worst waits of six trials each, from `test/bench/failover --parts loaded` with nine nodes, 12,000 ranges and 40,000 requests a second. Two clusters ran side by side on 16 cores each, and the builds took turns.
The third and fourth trials had another seed. The later three builds also have other work on the cost of ranges. No request failed and no answer was wrong.

| Build | Kill | Pause | Stalled disk |
|---|---|---|---|
| 1fd42def | 300, 245, 307, 1,071, 235, 231 | 323, 246, 310, 323, 327, 242 | 278, 274, 269, 204, 265, 228 |
| As landed | 305, 218, 281, 320, 221, 232 | 313, 276, 321, 429, 303, 259 | 285, 263, 287, 221, 288, 257 |
| A neighbour's word | 223, 260, 265, 343, 205, 213 | 329, 279, 343, 243, 280, 248 | 265, 315, 273, 293, 254, 255 |
| All three switches | 218, 215, 242, 327, 211, 191 | 242, 228, 278, 395, 245, 196 | 265, 262, 243, 169, 305, 218 |

All three take 20 to 65 ms off the median, and still miss 230 ms in the worst trial. They were left out for three reasons:

- A pause of 50 to 85 ms would cost more than it does in 0.4. So would a cut between two racks of one region, where a neighbour's word deposes a holder that has its majority.
- On 45 rented machines, 58 to 67% of the timeouts that fired had already grown past 100 ms. Stalls of 60 to 100 ms are thus common there, and each first one in a minute would be one more false takeover. Those machines would gain nothing, since their timeouts follow their stalls.
- The frames to neighbours cost CPU, which was not measured.

A floor that falls to 60 ms only while two thirds of a node's peers have been steady for a minute would answer the second reason. It was not built.

## How it was checked

- `internal/testkit/fencemodel` plays random histories of one range. It catches all 11 planted flaws, the rarest in its 4,296th history. The sound design passed 40,000.
- The simulation's random faults caught a missing fence in 4 of 150 seeds, and **never caught a fence that a later leader ignores**. Failures seldom have a candidate win while the holder still serves.
  So `TestNoCoupOverlapsAWorkingHolder` has replicas stand with no cause, one after another, against a holder that hears nothing. It catches each of seven bugs planted in the real code.
- A voter that dates an answer just after its own start is caught only by the model.
- The simulation's writes are too small for a follower to fall into arrears, and its coups meet no split or merge. [This patch](attempts/deep-arrears-and-coups.patch) has followers apply in small parts and only a third of the time, and starts coups just after each kind of change.
  With its arrears alone 300 seeds passed, and with the coups too 276, which had 8,415 splits and 5,097 merges. No bug was planted for it.
