# A quicker run of the checks

## The problem

`.ci/run` took 56 minutes on 32 cores, and the aim was 30. No test could be dropped, and no fault test's limits, timing, workload or seed could change.

## What the tests use

The fault suite of 0.2 was run once in the old way, while its processes' CPU time and writes were sampled each second. A probe synced a small file 25 times
a second. The machine was shared with other work, with a load of 10 to 85, so these times are long ones. The first 18 tests were not sampled.

The 47 tests that run alone took 37 minutes. Their times are in `test/faults/lanes/seconds.txt`.

| Test | Seconds | Cores: mean, most | Written: in all, most in a second |
|---|---|---|---|
| `TestGrowShrinkAndRestart` | 331 | 9.4, 17.2 | 92 GiB, 1,030 MiB |
| `TestLostDisksAndDeadNodesAreRebuilt` | 248 | 6.7, 13.9 | 27 GiB, 450 MiB |
| `TestLostRegionIsRebuiltOnlyOnCommand` | 147 | 8.0, 12.6 | 58 GiB, 860 MiB |
| `TestFailoverUnderLoad` | 93 | 6.3, 12.0 | 3.4 GiB, 120 MiB |
| `TestVerify` | 96 | 6.5, 12.0 | 4.3 GiB, 700 MiB |
| `TestLaggingTransferee` | 73 | 1.8, 4.0 | 12 GiB, 770 MiB |
| `TestOverload` | 117 | 2.8, 5.4 | 6.6 GiB, 290 MiB |

No sampled test that now gets eight cores used more than 5.6.

Two guesses were wrong. A cluster of full size was thought to use four to nine cores, but it uses 12 to 16 for a minute on end while replicas move. And the tests of large
requests were thought to be the bulk writers, but the tests that move replicas write far more.

Bulk writes hardly slowed the probe. In the first 11 minutes its worst sync of each second had a median of 4 ms when the disk took under 100 MiB a second, and of
7 ms when it took over 800. The worst of all was 53 ms. Later it reached 379 ms, at a load of 85, and whether the disk or the CPU caused that is not known.

## Options for the tests that run alone

The minutes come from replaying the recorded times through the scheduler, with 2 s added to start each test.

| Option | Minutes | Verdict |
|---|---|---|
| One lane, as before | 38 | Kept for fewer than 32 cores, and as `LANES=1` |
| Fixed lanes of 12, 12 and 8 cores | Not replayed; at best 13 | Built first, and dropped. Twelve cores would leave none to spare while replicas move, which is when those tests judge waits. Two bulk writers would also overlap |
| Two lanes of 16 | 19 | Kept as `LANES=2` |
| One lane of 16 for the bulk writers, and two of 8 that join into one of 16 when the small tests are done | 17 | Chosen |
| The same with three narrow lanes | 17 | No gain, since the bulk writers' lane is the longest |

A test in the bulk writers' lane writes over about 100 MiB a second on average, or has little margin for a slow sync. Tests in the other lanes do run beside it.

`taskset` alone would have made the tests easier, since ranges, rates and node threads follow the number of cores. Flags would not reach the labs that tests start in child
processes, and nodes inherit `GOMAXPROCS`. So there is one new variable, `LEASEKEEPER_MACHINE_CORES`. With it, a node of five that was confined to one core still had its 12 threads.

Three things do differ. A test's own process and the commands that it runs have a thread for each core of their lane. `TestOverload` and `TestRegionReturnsAtFullLoadToNewClients`
each measure the capacity, where the second used the first's figure from minutes before. And the lanes share the processor's caches and the disk.

A list of which tests are parallel would go stale, so the runner reads that from the source. It found the same 47 that ran alone in the old way. The list of tests itself comes from `go test -list`.

## The other steps

They run in two pairs of groups, on cores of their own. The plain unit tests get half the threads that they had: they used 520 s of CPU in all, and passed on three cores.
The race detector's run keeps eight threads for each package, and so tests three at a time. On three busy cores, at low priority, two tests of `internal/node` failed under it because
their nodes were too starved to finish a connection's handshake. Four packages of six threads would be quicker, and that was not risked.

## Ports

A reservation lapsed after five minutes, which the longest test outlasts, and left out nodes that a test adds. It now lasts as long as a context, and has room for six more nodes.
The fixed ports of the stored clusters were suspected too, wrongly: tests only dial them, and listen on free ones.

## Tests that were expected to fail at random

| Test | Found | Done |
|---|---|---|
| The pace of a backup's copy | It allowed four times the least time. But a second node reads each range to confirm it, so it took 3.9 s of 7.6 s | The upper bound moved to a `synctest` test, at 4.8 s, which passed 1,000 runs |
| `TestHandshakesTakeNoClientsPlaceAndAreBounded` | It took at most 16 ms of the 9 s allowed, in 200 runs on busy cores | Nothing. The endpoint peeks at real TCP sockets, so it cannot run in `synctest` |
| 20 `rapid` checks | All passed 10,000 cases, or 1,500 in storage and the store. `rapid` prints the seed of a failure | Nothing |
| Fault tests that draw at random | Three did not log their traffic's seed, and those of a backup's instant did not log when their faults fell | They do now |

## The result

The first run of the new schedule on 32 cores passed in 33.7 minutes, with 172 fault tests where 0.2 had 153. **That misses the aim of 30**, and the estimate of 28 to 31.

| Phase | Minutes | Within it |
|---|---|---|
| The first pair of groups | 3.0 | Unit tests 153 s, simulation 62 s, lint 35 s |
| The second pair | 7.6 | The race detector 456 s, beside compatibility 112 s and the demo 38 s |
| Fault tests that run alone, in lanes | 18.2 | They took 37 minutes in turn, with fewer tests |
| Parallel fault tests | 4.7 | |

A quarter of the cores idle for the last five minutes of the race detector's run, so that is where to look next. The old schedule's steps were timed only on a busy machine,
where its fault suite took 41.5 minutes.

## The lanes share one disk

Three tests failed in one later run. The guesses were a neighbour's writes, the deletion of its files on a disk mounted with `discard`, CPU that the host took away, and the product itself.

| Test | Evidence |
|---|---|
| `TestNodeFarBehindReturnsOnACappedDisk`: p99 570 ms, usually 60 | It ran beside bulk writers. All four healthy nodes logged slow writes at the same instants, and missed none of each other's heartbeats. For five seconds the cluster in the other lane logged slow writes too |
| `TestAnImportIsQuickAndInOrder`: 4,368 entries a second, usually 11,500 | It ran beside a rebuild. Its logs show nothing, so the disk is only the likely cause. The same code did 10,733 on a calm disk |
| `TestLaggingTransferee` | Its message was lost. No request was slow during the node's return. See the next section |

A probe then synced a file 20 times a second. It showed that the earlier finding, that bulk writes hardly slow a sync, holds only for a while.

| The disk's work | Median sync of each second | Worst |
|---|---|---|
| Under 100 MiB/s | 0.5 ms | 25 ms |
| Discarding 2,400 MiB/s | 0.7 ms | 4 ms |
| Two bulk writers in their first 13 s, at about 1,600 MiB/s | Up to 10 ms | 50 ms |
| The next 40 s, in which the disk mostly took only 500 to 900 MiB/s, and a third writer began | 9 to 101 ms | 362 ms |

The host took about 0.1 cores meanwhile. Why the virtual disk slows down is not known.

So the suite now runs in phases. The 19 small tests run first, in four lanes. The 19 with little margin follow, one at a time, under `//lanes:quiet`. Then come the parallel tests.
The bulk writers run last, beside eight wide tests. Running those eight apart too would cost about five more minutes, which [was later paid](bugs/bulk-writes-stalled-the-other-lane.md).

By the recorded times, the phases add about five minutes. To pay for that, the longest packages start first, and the race detector has all the cores, which should save about four.
Both figures are estimates.

## A peak that the benchmark missed

`TestLaggingTransferee` requires that 54 of the 57 snapshots are queued at once. Twelve runs saw 52, 54, 55, 56 three times, and 57 six times. In the run that saw 52, traces in the nodes showed all 57
queued within 0.6 s. The benchmark had read the queue at 1.56 s and next at 2.81 s, since each reading also waited for the node on the slow link. A separate loop now reads only the peers.
With it, twelve runs of twelve passed, ten of them on tmpfs. The old loop saw only 53 in one of them. Three saw exactly 54, so the margin is still thin.

A smaller race remains. In the run that saw 54, on the slowed disk, eight snapshots were queued up to two seconds late. The likely cause is that their leases had moved during the absence,
and a new leader must first probe the follower over the slow link. That was not changed.

## Using the half that idled

By 0.4 a run took 53 minutes. For 22 of them the quiet tests and the bulk writers had half of the cores, and the other half idled to protect the disk.

| Option | Minutes | Verdict |
|---|---|---|
| Run every step but the fault suite on the idle half, with its files in memory | 37 | Chosen. No fault test changes its cores, threads or disk |
| Run the parallel fault tests there too, with the lab adding a sync's delay | 32, an estimate | Not built. Those tests would lose their real disk and half of their cores, and that half is now full |

The first run passed in 2,225 s: 863 for the shared fault tests, and then 1,312 for the solo ones beside 1,362 for the other steps. The race detector took 658 s of those.
Beside the solo tests a sync's median stayed under 2 ms, but for 4 ms under one bulk writer, so the neighbours do not load the disk. The host withheld up to 3 cores on average while the small tests ran in four lanes.

When the whole suite runs, only the fault tests now meet a real disk, which makes the others easier. `go test ./...` and `.ci/run test` still use it. The solo tests are harder, since they have busy neighbours.
Thirty minutes needs both sides to shrink: three tests that move replicas take 14 minutes of one, and the plain unit tests, which the race detector repeats, take 5 of the other.
