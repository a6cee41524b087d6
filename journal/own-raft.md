# Our own Raft

## The problem

A node has 6,667 Raft groups. In a collapse, over half of its CPU was work for each range, and etcd's library with the code around it was a quarter of that.
A takeover made 243 allocations for each range, and a planned move 361.

Release 0.4 had two paths. A [steady](steady-replication.md) group bypassed the library, and anything else first replayed its recent entries to the library. Lateness makes groups unsteady, so the slow path ran just when CPU was short.
The code around the library had also replaced its ticks, its tally and its snapshots, by feeding it messages that nobody had sent.

## The options

| Option | Verdict |
|---|---|
| Widen the bypass to elections | Not built. It would be a second Raft, and still need the replay and the library's memory |
| Fork the library | Not built. Its cost is in its design: maps of progress and votes, a ring for each follower's window in each term, and a copy of each entry and message for `Ready` |
| Write one path, and keep the library as an oracle in tests | Chosen |

## The design

Package `store/raft` has the protocol, and `consensus.Group` keeps its methods. Messages and log records are unchanged, so no cluster version is needed.

| Decision | Why |
|---|---|
| A step changes the log at once, and only marks what is to be sent. `Flush` sends it | There is no second copy of unstable entries, and no `Ready`. A new leader's first entry and its acquisition share an append with no special code |
| Whatever rests on the disk goes to `Host.Hold`, including the leader's own acknowledgement and the candidate's requests | One rule gives all the durability. Acknowledgements that share a log write merge |
| An entry may apply once its place in the log is before the end of the last sync | The log already knows that. A remembered index and term could be fooled by an entry that was written, replaced and written again |
| The state is one row of numbers, and one array of numbers for the members | Nothing is allocated, except by a change of membership. The members are not in the row, since no release has limited their number and a follower never reads them. So a node has four references beside its row |
| A window is a count of bytes. A partial acknowledgement subtracts the sizes that the log's index has | It needs no ring. The library's other limit, of 1,024 messages, is gone: each entry counts for 16 bytes more |
| Proved and unproved voters are counted in the core | The old tally held messages back from the library, and made up others later |
| A new leader *opens* by assuming that logs agree | 0.4 sent those entries behind the library's back, which then sent them again |
| Acknowledgements of index 0 are ignored | They answer a message of an earlier term. The library takes one for a match at index 0, and then wants a snapshot |

**A refusal has both the library's hint and the follower's commit index.** The first design hinted at the commit index alone. But a follower's commit is usually one entry behind its log, and a leader that has truncated
through that entry would send a needless snapshot. So the leader takes the library's hint if its own log has that term there, which proves a match, and otherwise the commit index. Either way the next append fits.
The commit index travels in a field that 0.4 encodes and ignores.

A leader's commit index rises only in `commitAgreed`, which is where a fence would go.

## What it gains

These are from `go test ./internal/store -run xxx -bench 'Takeover|PlannedMove' -benchtime 3x`, with five stores in one process and 1,300 ranges. The commit before and this one ran alternately, three times each, on four cores of a busy Xeon virtual machine.
A sum counts the holder, the successor and three voters.

| For each range | With the library | Our Raft |
|---|---|---|
| Takeover, µs of all loops | 193, 200, 216 | 109, 112, 90 |
| The successor's part | 97, 104, 111 | 51, 49, 44 |
| Allocations | 206 | 31 |
| Bytes allocated | 33,400 | 10,500 |
| Planned move, µs of all loops | 356, 330, 319 | 173, 171, 179 |
| Allocations | 314 | 64 |
| Messages | 35.4 | 33.4 |

Release 0.4 itself took 237 and 238 µs and 243 allocations for a takeover here. The other 37 went with its record of each range's holders. Of the 31 that are left, 4 were the decoder's and the log's, and none is Raft's. The decoder has since stopped allocating.

**Whole processes show much less.** `test/bench/ranges cost` kills one of nine nodes, and charges the CPU of the next 5 s to the leases that move, less the usual idle cost. It ran three times on each commit, alternately, on an AMD EPYC virtual machine, without its phases of a cut and a return.

| µs of process CPU | With the library | Our Raft |
|---|---|---|
| Renewal | 80, 89, 45 | 26, 27, 37 |
| Takeover | 1,173, 801, 699 | 1,216, 818, 705 |

So by that measure a takeover is no cheaper. A profile of a later commit, which read 600 µs, shows why the measure is blunt. A periodic tidying of the disk and a garbage collection fell into those 5 s, and were half of the figure.
The loops' share was about 210 µs, from 25 samples net, against 440 in 0.4. That commit also has the keeper's cohorts. A cheaper idle node also makes the subtraction smaller. Why the two commits came out level was not traced further.

Requests cost the same, as they should, since steady groups already bypassed the library. Six nodes used 420 µs of CPU for each request of `night` before, and 416 after, in one run each.

## How it was checked

`TestRandomRuns` takes the smallest steps of a range in a random order, on real logs. Messages are lost, reordered, repeated much later and cut short. Replicas crash, truncate their logs, take snapshots, campaign, transfer leadership and change membership, with up to eight members.
Each run ends by healing everything, after which every member must apply a new entry. There are three kinds of range:

- **Shadowed.** The library gets every input that our replica gets. After each step they must agree on the term, vote, commit index, role, leader and last entry, and on every reply that waits for the disk.
- **Mixed.** At each start a replica tosses a coin, and runs either that pair or the library alone, on the same log.
- **Rebooting.** Replicas are unproved after each start. The library has no such rule, so each election and commit is checked against `proof.Quorum` and the answers that had really arrived.

1,000 seeds of each kind pass. Sixty seeds of one kind have about 4,000 commits, 400 elections, 1,100 crashes, 100 snapshots and 1,400 partial appends.

They found one bug in the first draft. A new learner's first probe named the leader's last entry even if that was being withheld until the leader's own sync. The probe carried no entry, so it could have cost only a refusal.

`go test ./internal/store/raft -run Planted -plant` builds 62 planted bugs with `-overlay`, and each is caught. The random runs missed one, in which an incarnation inherits the acknowledgement of the one before, so it has a test of its own.
The first such run proved nothing: the unchanged code was failing too, because the test's ending expected a leader where Raft alone elects none. An outgoing voter with the longest log can be the only one to know that it has left. The store has the `Gone` notice for that.

The simulation passed its scripts, and 1,999 of 2,000 fresh seeds. In the other, 7000355, a transfer was refused for an ID from the future, in a run where one node's clock was three hours ahead. The simulated client takes a new ID's time from whichever node refuses it, and gives up after three.
That path has no part in consensus, but the seed was not traced further.

[attempts/mixed-simulation.sh](attempts/mixed-simulation.sh) builds a tree in which each start of a node runs either 0.4's whole package `consensus` or ours. The scripts and 400 more seeds pass on it.
The fault tests of failover, restarts, splits and upgrades pass, the last beside real processes of 0.4.
