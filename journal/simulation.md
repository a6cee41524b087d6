# Simulating the store

The store's faults lie in orderings: a split that a follower skips, a vote that crosses another. Real processes reach
a few of those a minute and cannot replay them. So `internal/testkit/sim` runs the real store, log and engine on one goroutine
and on virtual time, from a seed.

```
go test ./internal/testkit/sim                                     # 24 seeds, every script, and the checks' own tests
go test ./internal/testkit/sim -run Seeds -seeds 10000 -timeout 0  # on GOMAXPROCS cores
go test ./internal/testkit/sim -run Seeds -seed 7 -seeds 1 -timeline -v
go test ./internal/testkit/sim -run Scripts -script-seeds 20
go test ./internal/testkit/sim -run WithRouters -router-seeds 100   # with real routers, each seed twice
```

## A seed

It draws 5 to 9 nodes in three regions, 6 to 24 user ranges that may split into 57, a log of 40 to 600 entries, and a
subset of the kinds of fault. Faults, traffic, splits, transfers and replica moves then run together for 10 to 40 s.
Once they ease, with no traffic, every range must have a lease within 3 s or 10 s, be home within 60 s, and get back to
five replicas with the same data. Last, one node or region of the idle cluster fails, under the same limits.

## Decisions

- **Every write files an entry that names its attempt**, under a counter that it raises. The data then says which
  attempts applied and in what order. That checks "once", "not lost" and "did not happen" directly, and leaves Porcupine
  no write of unknown outcome to search over.
- **It keeps a Porcupine model of its own**, beside that of `internal/testkit/checker`. The checker's marks are counters for a
  whole request, read at the end, so it must search over each unanswered write that applied and cannot tell attempts
  apart. Here the data gives each write's place in the order, and shows when one refused attempt of a request applied
  although a later one was answered. Sharing the model would give up those checks. This was reasoned, and not tried.
- **Overlap is checked at every turn, not sampled.** A process can begin to serve only in a turn or when its wall clock
  steps. Ranges split only between 64 known key groups, so what a node serves is one word, and the check is an AND.
- **Pebble keeps its own goroutines.** Compactions do not change what it holds, and its memtable is too large to flush
  unasked, so runs still repeat. A test compares a checksum of every frame and answer between two runs of a seed.
- **Torn writes are our own.** `CrashClone` can keep part of what was not synced, but it draws its lots in map order. The
  simulation clones what was synced and tears the log's tail itself.
- **Snapshots are carried as TCP would.** At first a partition simply lost them. They now wait and resend with a doubling
  pause, until the transport's 15 s.
- **Scripts name nodes by role** (the holder, its neighbour) and print only the claim. They hold for any seed, and
  survive changes to the store's timing. There is at least one for each kind of fault that has taken down a store of
  this design, and one for [each bug found](bugs-found.md).

## The first 10,000 seeds

At commit e6800b2 they covered 107 hours of virtual time in 104 minutes of CPU: 215,760 faults, 6.2 million operations,
219,343 splits and 670,788 snapshots. None broke a safety promise. One fault in an idle cluster cost at most 2.7 s for a
user range and 2.0 s for a system range. Eight seeds failed:

- One could not restart a node. That is fixed (`bug_first_snapshot_large`).
- One timed Porcupine out, on reads that had piled up in an outage. The check now drops a read that another implies,
  and that seed passes.
- **Six missed the 3 s limit for a system range.** In each, two nodes were gone for good and another restarted as faults
  eased. That node waited 1.5 s for the witnesses that are gone, which leaves little for an election, or for snapshots
  first. `bug_skipped_system_split` removes one delay seen in three of them.

The wait was cut to 1 s, which still covers a reconnection and a handshake at the longest round trip. Seeds 1 to 10,002
then passed, and passed again at 9e44aef.

## Can it fail?

Bugs were planted one at a time, and each run against 100 seeds and the scripts.

| Planted | Seeds that failed | A script failed |
|---|---|---|
| Serving 500 ms past the expiration, with no stasis | 61 | yes |
| Serving on the monotonic clock alone | 22 | yes |
| Serving on the wall clock alone | 0 | only one written afterwards |
| Serving after a release | 87 | yes |
| Serving before earlier writes have applied | 2 | no |
| Serving the right half while a split is in the log | 4 | yes |
| Serving without vouchers | 64 | yes |
| Acquiring without waiting for the last holder | 3 | no |
| Acknowledging without a sync | 68 | yes |
| Truncating entries that the engine has not flushed | 2 | no |
| Not recording request IDs | 66 | yes |
| Calling an unknown outcome a refusal | 50 | yes |
| An expiration that can fall | 4 | no |
| Ignoring witnesses of an old disk | 0 | yes |
| No sequence check at apply | 0 | **no** |
| Asking for votes before the term is synced | 0 | **no** |
| Counting a streak that began after the entry was proposed | 0 | **no** |

The simulation gives no evidence for the last three rules. An attempt to script the last one failed: a returning holder
pings its followers, and learns of its successor before a new streak reaches it.

## The real router

The simulation's own clients choose nodes by themselves, so they show nothing about the router's retries. The script
command `routers` and `TestRandomRunsWithRouters` send the calls through `internal/gateway/router` instead. Each region's
clients get a router, and each process gets one to forward with. The same checks judge the history. The router makes each
write's ID, a write that it reports as not having happened must be absent from the data, and every call must end exactly
once. Random traffic also cancels a quarter of its calls within 500 ms.

The seam is `router.Config.Host`, which is nil in the product. A host supplies the clock, random numbers, timers and
lookups, and moves each stream's frames, so the router starts no goroutine. Two other designs were considered, and not built:

- **`testing/synctest`** would run the streams' goroutines too. But it does not fix the order of goroutines that wake
  together, and its one clock cannot be frozen or skewed for a single node.
- **Replacing the simulation's own clients** would lose the check of each attempt, since a router's attempts all carry the
  same batch. It would also change every seed. As it is, 12 seeds and all the earlier scripts were compared before and
  after, and kept their traces.

Seeds 1 to 100 passed with 69,567 successful calls, and each gave the same trace when run again. The five `router_` scripts
passed 20 seeds each. They found no bug in the router. Those scripts and the four default seeds run 76% of its statements.
Each of these bugs was then planted, and run against them:

| Planted | Seeds that failed, of 4 | Scripts that failed, of 5 | Reported as |
|---|---|---|---|
| A new ID for each attempt | 4 | 2 | A write applied twice |
| Forgetting that an unanswered attempt may have applied | 4 | 0 | A refused write applied |
| A read shares a request that has already left | 0 | 4 | Not linearizable |
| An attempt that was left keeps its room in the window | 0 | 1 | A call waited 3.8 s |
| Silence does not make a node suspect | 0 | 1 | A call waited 1.3 s |
| A result does not update the cached holder | 0 | 1 | A call waited 1.5 s |

The scripts missed the last three at first. Their limit of 3 s hid a slow detour, and none went back to a node that had been
left. So `router_partition` now allows 700 ms, and `router_backlog` returns the lease to the paused node.

A hosted router must walk its maps in key order: without that, three of four seeds did not repeat. The first script for shared
reads kept about fifty reads of one key in flight among writes, and had not finished after 40 s, probably in Porcupine's search.
The present one keeps about six.

## What it leaves out

- The transport, the sessions, the directory and the allocator are stand-ins, and CPU costs nothing
  unless a fault says so. Scale and overload need real processes.
- Runs with routers leave out the router's goroutines, the gathering and splitting of frames, slow links under its streams,
  idle connections and recovery epochs. Transactions, the ledger and feeds still use the simulation's own clients.
- A turn, a read and a disk job are each atomic, except that a process can die at any sync of its log. Races between a
  read's goroutine and the loop are for the race detector and the lab.
- At most two disks are lost in a run, and one clock is far off. That node is never also frozen: no lease is safe when
  both of its holder's clocks fail at once.
- Random runs restore an unmarked image only in a cluster that began at version 3. Their operator never confirms a disk that was restored.
- No disk fills up, returns errors or corrupts what it synced.
