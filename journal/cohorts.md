# The keeper decides once for each cohort

**An idle renewal now needs no review of any replica, and a minority that is cut off sends nothing.** That took a quarter off a renewal's CPU, which is less than we hoped. The rest is spread thinly over messages, the log and other packages' passes.

## The problem

The keeper kept every replica in a heap, by the time of its next review. A review gathered about twenty facts and asked `keeper.Decide`.

- A holder had two reviews for each renewal: one to renew, and one a tick later to see where the lease belonged.
- Each follower woke about once for each renewal, only to find that the lease had been extended.
- A replica with no majority asked its neighbours for entries every 1.5 s. In a region that was cut off that was 20,000 vain messages a second, on nine nodes.
- Each tick of a node that was cut off passed over all its replicas, for one with a majority. So did the search for ranges that wait for proof, twice a second on every node.

## The design

Package `rows` has flat columns of deadlines, stances, leaders and cohorts. [The stances](#the-stances) are listed below.

| Choice | Why |
|---|---|
| The leader is a column, and no part of the cohort's key | Otherwise each election would move a row between cohorts twice on each of five replicas. Only a holder shares its decision, and its leader is always this node |
| A cohort's verdict comes from `Decide`'s own functions, run on its likeliest lease to move | The rules stay written once. A verdict is given only if that lease would stay, and any other lease gets a review |
| A verdict lasts for one pass, and is not cached across ticks | It can then be compared exactly with a review, and needs no invalidation. The nodes' loads change on every frame |
| A follower's deadline moves when it applies an extension | Its memory is in the cache then. A renewal's entry, and so its closed timestamp, epoch, heirs, names and date, is made by the same code as before |
| A minority stops on evidence, and not after some number of rounds | Each fetch and supply shows its sender's last entry and commit index. A replica stops once all the voters that it hears have shown the same as its own. A lost exchange leaves no evidence, so it is repeated |
| The deadlines are scanned whole | 6,667 take 53 KB. The scans are 1.5% of an idle node's CPU. Minima for blocks of rows would not help, since each tick has a row due in most blocks |

An idle node renews 27 leases on a tick, from about as many cohorts. So there the verdict saves the gathering of facts, the second look and the followers' looks, and is seldom shared. It is shared when a peer changes or a streak begins, which concerns hundreds of leases at once.
We did not put a cohort's renewals on one tick. Any write moves a range's renewal, so that would have helped only a cluster with no traffic.

The rationing of fetches on nodes that are short of CPU, which was change G of [lateness-undoes-leases](bugs/lateness-undoes-leases.md), is deleted. A minority's first round of fetches is now limited only by the reviews of a turn, which are 1,024.

## Results

`test/bench/ranges cost` ran both programs side by side, on two cores each of a shared 32-core AMD EPYC machine that other work kept full. These are single runs, with etcd's Raft library in both. The new program was also being profiled.
The figures are the whole processes' CPU, over all replicas.

| | 0.4 | Cohorts |
|---|---|---|
| Renewal | 90 µs | 67 µs |
| A region's cut, for each lease taken | 722 µs | 439 µs |
| Its return, for each lease moved | 1,924 µs | 1,453 µs |
| Takeover after a kill | 727 µs | 666 µs |
| Idle node with 6,667 replicas | 0.051 core | 0.046 |
| The same with 667 | 0.030 | 0.030 |

The return also gained from another change, which cut its moves from 4,292 to 3,600.

Three more pairs ran in the same way with our own Raft as well, and with no profiling. In the last two, 0.4's leases were not all home when the node was killed, or moved more than once, so its last two figures there say little.

| | 0.4 | Now | Target |
|---|---|---|---|
| Renewal, µs | 99, 132, 91 | 59, 70, 55 | 50, **missed** |
| A region's cut, µs | 913, 1,436, 913 | 409, 346, 435 | |
| Its return, µs | 1,581, 6,520, 2,076 | 595, 1,441, 1,097 | |
| Takeover after a kill, µs | 698, 1,583, 1,575 | 799, 715, 616 | |
| Idle node with 6,667 replicas, cores | 0.051, 0.070, 0.059 | 0.041, 0.055, 0.049 | 0.035, **missed** |

A takeover's figure is the least sure. It has only 1,200 leases, and one collection or one pass of `Tidy` in its five seconds changes it by hundreds.

With cohorts alone, the idle node's profile had no large part:

| Share, % | Of |
|---|---|
| 15 | Go's scheduler, in waking and parking threads |
| 12 | Taking frames, of which 5.5 is fetching replicas from memory |
| 11 | The driver's reads of sockets, and its rests |
| 9 | The keeper's pass, with proposing and sending the renewals |
| 6 | The collector |
| 5 | Applying entries |
| 5 | The data directory's pulse, which makes and renames a file ten times a second |
| 5 | One pass of `Tidy`, which decodes every replica's record |
| 5 | The allocator's survey, with its reports |

## What the audit caught

With `Config.Audit`, the simulation and the store's tests compare each shared or skipped decision with a review. It found three faults that no other check did.

- **A rule that depends on the range's ID.** A change that landed meanwhile sends each returning lease to one replica, by a shuffle. The cohort's lease then waited, while others would have moved. A verdict that waits for a target is no longer shared.
- **Names that need supplies.** After a reboot, followers count a name's acknowledgements from supplies. A replica that had found its neighbour level from that neighbour's fetch never asked for one. It showed in three seeds of 600.
- **A leader that is not in the descriptor.** It is known only as the last stranger to write, and is forgotten with no event. It showed in one seed of 500.

A test of `Verdict.For` against `Decide`, with 3,000 random cohorts, caught four of five planted bugs. It missed the dropping of the check for a detour.

Our first audit of followers was itself wrong. It demanded that a review agree until the deadline, but a deadline may rest on an extension that is later refused, as it always could.

## What is left

- A takeover still reviews each follower, since the order of candidates goes by heirs and a shuffle. Those, the lease's times and the log's positions should become columns too, so that a renewal touches no `Replica`.
- `CheckFollowers` still visits each leader half a second after its renewal.
- A lease that waits to go home gets a review twice a second.
- An idle node with few ranges takes 0.03 core, mostly in wake-ups: 80 frames arrive each second, and about 25 timers fire. We did not reduce those.

## The stances

A *review* decides for one replica, and leaves it in a *stance* in which the usual decisions need no review. Any event in the range ends the stance.

| Stance | Who has it | What takes the place of reviews |
|---|---|---|
| Holding | The holder of a user range whose members are all proved | One decision for the cohort says that its leases are renewed and stay. A lease that may have to move gets a review. |
| Following | A follower of a healthy leader | Each extension of the lease puts its deadline off. |
| Stranded | A follower that hears no majority, once its log is level with those that it hears | Nothing. Once it hears its peers again, it waits up to 2 s for its leader to write. |
| Queued | A follower that waits for its turn to campaign | Nothing, until that turn or a request comes. |

The simulation checks every such decision against a review.
