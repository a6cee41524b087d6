# Why requests waited with no fault

## The problem

Four tests of the fault suite failed in one run on a 32-core machine, two of them for certain by a limit on waits or on lease changes. None failed every
time. They were repeated on eight machines of eight cores, with a build that logged each attempt of any request that took over 280 ms, and
each slow step of a node. The machines are short of CPU for these tests, which made the failures common.

Two of the four had been put down to other work on the machine. The traces showed five causes in the product instead. One was
[the start of a log segment](spare-segments.md), and the others follow. The first run left no traces, so which of them it met is not known.

## A route that a move had outdated

`TestGrowShrinkAndRestart` failed for two reads in 3.2 million, of 490 and 600 ms. The traces all began alike: the old holder answered that it had no
replica. The client then went through a gateway in its own region, whose route was as old as its own. The gateway asked the old holder again, and then a
replica, which passed the request on. Each step was a round trip between regions.

| Option | Verdict |
|---|---|
| Keep a forwarding address where a replica was removed | Not built. It is more state for every range that ever left, and the lease moves on |
| Have the client tell the gateway which node it has tried | Not built. It changes the protocol, and saves only one of the trips |
| Ask another of the route's replicas, in the old holder's region | Chosen. A move changes one replica of five. One that has gone too acts as a gateway |

On the small machines, the worst such request of a run went from 452, 473 and 537 ms to 355 and 401 ms, and in the third run none was among the five worst.
Those that remain had reached a second node with no replica.

## A post behind eight long writes

A range evaluates one write at a time. A node lets one client run a quarter as many long requests as it has threads, so with 32 threads eight could wait for one range, at
60 to 200 ms each. That is why the failure needed a large machine. With `GOMAXPROCS=32` on eight cores, `TestCostlyRequestsAtRandom` passed 500 ms in five runs of eight, with up to 630 ms.

Fewer long slots would have slowed long requests to different ranges for nothing. Instead the range takes all its small writes, and then one long one. With the same setting on 14 cores of
another machine, three runs had 300 to 440 ms.

## Moves that gave way to nothing

Rebuilding a region took a node from 0.43 to 0.95 core, and half of the rise was compactions, since [each small snapshot needs a flush](snapshots-install.md#a-new-nodes-disk).
Snapshots were supposed to give way to requests. But they looked at the load only after each 64 KiB, which a small range never reaches, and only slowed once requests were
already being held back.

The allocator now runs a tenth as many jobs while its node's loop is waiting for a core. The worst wait in `TestLostRegionIsRebuiltOnlyOnCommand` on the small machines:

| | Runs | Worst wait of each | Time to rebuild |
|---|---|---|---|
| Before, on three machines | 14 | 230 to 440 ms, and over the limit of 400 twice | 36 to 76 s |
| After, on a fourth | 3 | 180, 220 and 260 ms | 42 to 60 s |
| With spare segments too, on a fifth | 3 | 160, 160 and 200 ms | 38 to 40 s |

Making Pebble merge tiny flushes among themselves would remove the cost itself. It picks such a compaction only when one into the base level is impossible, and has no option for that.

## A large sync is not a stalled disk

A node whose sync takes 250 ms is timed out. The timeout grows with the lateness that peers have seen, but the first slow sync of a burst comes before any. A node now
asks for the longest timeout when it starts a sync of 1 MiB or more.

The size of the backlog was the first idea, and would have been wrong: a stalled disk builds one too, and would have excused itself. The cost is a failover of about a second for a node that
fails within 2 s of a bulk write. Leases were lost in one run of eight before, with `GOMAXPROCS=32`, and in none of 144 costly tests afterwards with the default. Those are not like for like, so this change's own gain is not known.

## Large puts on a slow machine

After all of that, `TestHundredsOfLargePutsInFlight` still failed on a machine whose page faults took 25 µs each: three runs of seven reached 500 to 660 ms. The window for
long writes was at its floor of one write for each node, and five such writes at a time were still too many. A slow write at the floor is now followed by a rest.

The two builds took turns on four machines, six runs each on each. The slow spell had passed by then, so the case that prompted this was not raced. No other factor than three was tried.

| | Another client's worst wait: median, most | Its p99, median | Puts answered in 8 s, median |
|---|---|---|---|
| No rest | 300 ms, 430 ms | 190 ms | 415 |
| A rest of three times the excess delay | 240 ms, 360 ms | 150 ms | 362 |

## What still fails now and then

At 676bbfb, on the eight-core machines:

| Test | Failures | What was seen |
|---|---|---|
| `TestRegionReturnsAtFullLoadToNewClients` | 1 of 17 | No lease was lost. But once the leases were home, 59 requests timed out, the first of them at west's only node, and service took 27 s to be normal. Not traced |
| `TestOverload/disk-pauses` | 1 of over 20 | No lease was lost, and 14 were handed over where 12 may be. Later runs showed two kinds of move: a new cluster still evening out its counts, and balancing on loads that a flood makes swing tenfold within a second. Which it was is not known |
| `TestGrowShrinkAndRestart` | 4 of 8, a few commits earlier | Shrinking costs 300 to 500 ms there, since a request can meet two moves of a lease on machines with no CPU to spare. On 32 cores it cost 280 ms |

Two more machines failed `TestOverload`, the region's return and the busy merchant's test once each, and the hosts of at least one withheld CPU. The tests of load measure
capacity once and then offer half of it, so a machine that slows down afterwards is really overloaded.

### Slowing compactions did not help

A region's return tends to fail about a minute into the load, when five nodes on two cores would all start their first large compaction. So cfa8c4a had compactions rest as
snapshots do while the node holds requests back. It was raced with its parent on seven machines, at fixed rates.

| Requests a second | Runs that passed: as it is | With slowed compactions |
|---|---|---|
| 4,250 | 2 of 4 | 2 of 6 |

At 5,500 a second both builds mostly collapsed. The machines' speed varied more than the builds did, and no profile showed that compactions were the cause. The change was removed.
