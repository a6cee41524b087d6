# An independent check

The store's own tests share its client, and its authors' reading of the promises. `outside/` shares neither. It was
written from the requirements, `docs/`, the `.proto` files and `--help`, without sight of the code or its tests. It imports only
the generated `api` package and etcd's API types.

```sh
go build -o /tmp/leasekeeper ./cmd/leasekeeper
go run -C outside . --binary /tmp/leasekeeper --duration 8m --seed 1
taskset -c 2-3 go run -C outside . --binary /tmp/leasekeeper --ranges 300 --overload 0-1    # about 3.5 minutes
```

It starts seven nodes with 30 ranges on ports 17000 to 17025, with `--range-size 128KiB --dead-after 20s`. Six faults
come with no traffic, then 44 kinds under traffic, and last a power cut to every node, after which the record is checked.
Splits and lease transfers go on throughout. It exits 1 if a promise broke.

26 kinds are simple (`outside/faults.go`). The other 18 are compound (`outside/compound.go`): most strike while a node or
region is catching up, or during a burst of writes, a split, a backup or lag.

`--overload` confines the nodes, with default settings, to the CPUs given. It raises the rate in steps of 3 s to find
*capacity*, the highest at which 99% are served within 1 s. It then offers three times that for 30 s and half of it for
25 s, twice. The second flood has a crash in it. Nothing is retried.

## How it judges

There is no search for a linearization. Each workload is built so that only one answer can be right.

| Workload | Why an error shows |
|---|---|
| Appends through add and splice: one ID to up to three nodes at once, and again minutes later | The final entries give the one order. Every acknowledgement, refusal and read must fit it in real time |
| Reads sent straight to each node, without waiting for earlier ones | A paused holder wakes to reads that began after its successor's writes |
| Banks: bounded adds through our API, compare-and-swap through etcd's | Every scan must have the same total |
| Random batches, one writer to a group | A model written from `batch.proto` predicts every field |
| Scans, counts and range deletes over groups that are being split | Their one writer knows the contents. Old deletes are repeated |
| etcd puts, each to a new key | The version counts how often it applied |
| Writes while most disks are stalled, or 250 ms slow | None may be acknowledged sooner |
| Hot keys: 6 to 126 writers overwrite, delete and range-delete six small keys, and repeat recent IDs | Each write also adds 1 to a counter, so the model can replay them in order. Every get and scan must match a state that was current |
| Backups through a crash, restored to five new nodes | Each hot group must come back as one of those states, revisions included |
| New clients: five runs of `txn` a second, each adding 1 to its own key | The key must agree with the exit code |
| The flood: adds and gets over every merchant | A sum is never below one already shown, nor above the writes that were not refused |

## Results

Commit b67df20, round trips of 30, 75 and 45 ms. Three runs at a time shared 12 cores of a 32-core machine whose load
average was 27 to 68. The figures add up these four, each run once:

| Run | Flags after `--binary` |
|---|---|
| Simple | `--seed 401 --duration 270s --faults` the 26 `--idle sigkill,sigstop,isolate,stall-disk,deaf,region` |
| Compound | `--seed 402 --duration 270s --ranges 300 --faults` the 18 `--idle after-lag,hot-freeze,region-then-region,beside-a-laggard` |
| Overload, 20% writes | `--seed 403 --ranges 300 --overload` two CPUs |
| Overload, 80% writes | `--seed 404 --ranges 300 --writes 80 --overload` two CPUs |

All 38 rows held in these. Two of the rows for overload [broke in earlier runs](#overload-misses).

| Promise | Measured |
|---|---|
| No two nodes serve a range at once | 12,741 leases |
| A read reflects all that was acknowledged or read before it began | 34,633 reads |
| A failed or deposed node refuses, or answers freshly | 10,335 reads sent straight to one |
| Writes take effect in real-time order, with no gap | 69,100 appends |
| An acknowledged write survives the faults and a last power cut | 68,954 appends |
| No write is acknowledged before a majority has synced it | 210 writes with disks stalled or slow |
| One request ID applies once | 105,121 appends |
| A repeat returns the first result, at once or after splits, moves and restarts | 44,692 repeats |
| A refused write never happens | 29,367 refusals |
| Revisions rise with each write, and never go back | 103,733 revisions |
| A batch is atomic, and keeps its bounds | 26,946 scans of a bank |
| Conditions, operations and their errors are as batch.proto says | 10,793 random batches |
| Scans and range deletes are exact across splitting ranges | 4,886 spans, some read by gets or `RangeStream` |
| Large values come back whole | 231 reads of up to 2 MB |
| An etcd write applies once if acknowledged, and not if refused | 10,768 puts |
| etcd's API answers and refuses as documented | 34 cases, twice |
| Limits hold to the byte, and a refusal changes nothing | 33 cases, twice |
| No traffic: a user range regains a lease within 10 s | 10 faults; worst 2.37 s (`beside-a-laggard`) |
| No traffic: a system range within 3 s | 10 faults; worst 1.39 s (`beside-a-laggard`) |
| Under load: a user range within 10 s | 54 faults; worst 7.61 s (`bridge`). The worst compound one was 5.07 s (`relay-slow-link`) |
| Under load: a system range within 3 s | 54 faults; worst 1.32 s (`region-then-region`) |
| 99% of leases are home within 60 s of the heal | 77 heals; worst 10.90 s, after a power cut to all on two CPUs. Otherwise 8.95 s |
| The cluster is whole again within 3 minutes | 77 heals; worst 15.35 s, after that power cut. Otherwise 9.22 s |
| While majorities live, a retried request is answered within 15 s | 199,595 requests in the runs with faults; worst 7.64 s |
| Racing overwrites and deletes of small keys each apply once, in one order | 114,580 writes |
| A get or scan of those keys shows a state that was current | 183,956 reads |
| A command's exit code says truly whether its write happened | 2,749 commands, of which 89 exited 1 and 30 exited 4 |
| While majorities live, a new client is served within 15 s | 1,618 clients; worst 1.96 s |
| A backup through a failover restores each group at one instant, with all that was acknowledged | 1 backup, 3 groups |
| Overload: the excess is refused, and every refusal is retryable | Of 89,400 a second, 50,200 to 57,200 were served within 1 s. With 80% writes, 17,900 to 20,200 of 36,600 |
| Overload: no answer is stale, no write lost, and no refused write happens | 6.6 million answers and final sums |
| Overload: no lease is lost | 2 floods; 17 new leases, and 17 planned moves |
| Overload: service is normal within 10 s of the load falling to half of capacity | 4 floods; worst 4 s |
| Overload and a crash: a user range regains a lease within 10 s | 2 faults; worst 1.96 s |
| Overload and a crash: a system range within 3 s | 2 faults; worst 1.48 s |
| The HTTP paths answer while the disk is stalled | 12 calls |
| Commands print and exit as documented | 77 cases, `node safe-to-stop` among them |
| No node panics, or exits without cause | 490 checks |

In `bridge` one node is dead, and the holder is cut off from some peers and not others. Its gap is the documented wait for
expiry. A request's wait is partly this client's doing: it picks nodes at random, and gives a paused one 1.5 s each time.

**A nearly full disk** was checked by hand at the same commit, with each node on a 2 GiB memory file system, filled to
leave 400 MiB. One full node gave away its 12 leases in 1.6 s. With all seven full, a put was refused, and a get and a
delete worked. Once there was room, writes resumed in 0.2 s, and `status --check` passed after 1.2 s.

Seven earlier runs with faults, at b9aac84 and cc008ff, broke no promise (seeds 101, 201, 202 and 204 to 207). They had up
to 3,000 ranges, round trips of up to 150 ms, and 11 more backups.

## Overload misses

No answer was wrong in any of these. The first row is at b9aac84, and the rest at cc008ff. *Normal* means five seconds in a
row that each serve 99% within 1 s. The limit of 10 s is this checker's, and not the manual's.

| Seed | Writes | Flood, then rate, a second | Leases lost | Normal after, in the worse flood |
|---|---|---|---|---|
| 301 | 20% | 175,000, then 29,000 | 0 | 2 s |
| 305 | 20% | 175,000, then 29,000 | 0 | 9 s. One then served only 92% from the 10th second on |
| 302, 1,200 ranges | 80% | 29,000, then 4,900 | 0 | 8 s |
| 303, 1,200 ranges, `--times 6`, twice | 50% | 179,000, then 14,900 | 0 | **16 s** and **12 s** |
| 304 | 80% | 46,000, then 7,600 | 0 | 7 s |
| 304, twice | 80% | 89,000, then 14,900 | 0 | **Not in 25 s** |
| 304, `--capacity 29797 --times 0.5`, twice | 80% | No flood: 14,900 throughout | 0 | **Not in 25 s** |
| 304, `--capacity 10000 --times 9` | 80% | 90,000, then 5,000 | **26** | **13 s** |
| 304, `--capacity 10000 --times 0.5` | 80% | No flood: 5,000 throughout | 0 | At once |

- **The search overrates capacity.** Its steps are short and the store is nearly empty. With 80% writes, 14,900 a second was
  not sustained even with no flood, so those rows do not show a failure to recover. The same flags also found anything from
  12,200 to 29,800, so the final runs' floods were milder than the worst here.
- **A heavy flood of writes has an aftermath.** After 90,000 a second, about five times what was served, up to 28% of 5,000
  a second were still refused for 13 s. With no flood that rate was served. The cause is not known.
- **That flood also lost leases:** 51 new ones against 25 planned moves, and a gap of 2.3 s. Twenty seconds in, five peers
  logged that one node had fallen silent, and heard it again within 0.3 s. The logs do not say why. The machine's load
  average was 45.

The check passes a cluster that is normal for five seconds and then relapses, as one flood with seed 304 did. So the row
also gives the share served from the 10th second on.

## Each check can fail

`--lie` puts a liar between the client and an honest store. It replays old answers and polls, changes request IDs, refuses
writes that happened, acknowledges half a batch, doubles etcd's puts and falsifies exit codes. In a flood it turns some
answers into final refusals, and pauses a node.

| With `--lie` | Broke |
|---|---|
| `--seed 3 --duration 15s --faults isolate,sigkill,no-majority`, in the first check | Each of the first 17 rows |
| `--seed 203 --duration 25s --faults backup,hot-kill` | Among others, the five rows for hot keys, exit codes, new clients and backups |
| `--seed 304 --ranges 300 --writes 80 --overload` two CPUs | The first four rows for overload, though honest runs at that rate also broke the fourth |

The lies come together, so `go test -C outside .` also plants one flaw at a time in the records of appends, leases, gaps,
etcd's puts, hot keys, exit codes and floods. The rows for going home, repair, HTTP and panics have not been seen to fail.
Nor have the two for a crash under overload, which measure gaps with the same code as the other time limits.

## The manual, followed by hand

These worked as written in the first check, around efd5506, and have not been repeated since. They were run
with loopback addresses in place of the examples': the lab, the demo, `verify`, the workload with
`--save`, `check` and `merge`; `txn`'s example, placement, drain and decommission; `etcdctl` 3.4, `grpcurl` and `curl`,
the same under TLS; the Go examples for the client and `ledger.Post`, from a new module; certificates, their roles and
replacing the authority; backup and restore, with identical scans; a restart, a new port, an empty disk, a copied
directory, an old copy, and `--moved` on every node. Every listed metric exists, though the two for certificates were not
looked for under TLS.

One disagreement: `backup --help` and `restore --help` say that a client's certificate will do, and the manual says that
only an admin's will.

## Promises that it does not check

| Promise | Why not |
|---|---|
| The brief's scale, renewal cost, system ranges first in a storm, transfers behind 50 queued snapshots | The lab has seven nodes and small ranges. `relay-slow-link` and `relay-wiped` do have a preferred node that lags |
| No request starts an acquisition | It cannot be seen from outside. Recovery with no traffic is checked instead |
| The latency budgets, and the figures in `docs/performance.md` | The machine was shared |
| The exact limits on requests in flight, connections and message size | The flood shows only that some limit refuses |
| The Go client's credit for retries and its error types; the ledger | It meets that client only through commands |
| A block-level rollback; a damaged file; a split by load | Not written |
| TLS and roles; growth and decommissioning; old copies of a directory | Only by hand, as above |
| The systemd unit, alerts, the console in a browser, and the manual's `go test`, `.ci/run` and `versus` commands | Not run |

## Repeated at 869bd03

After two changes to the router, `--duration 8m --seed 501` and `--overload` with `--seed 502` were run once each, and all 38 checks
held between them. With no traffic a lease came back within 1.23 s, and under load within 2.50 s. A flood of 89,000 a second, three
times capacity, lost no lease.
