# An independent check

The store's own tests share its client, and its authors' reading of the promises. `outside/` shares neither. It was
written from the requirements, `docs/`, the `.proto` files and `--help`, without sight of the code or its tests. It imports only
the generated `api` package and etcd's API types.

```sh
go build -o /tmp/leasekeeper ./cmd/leasekeeper
go run -C outside . --binary /tmp/leasekeeper --duration 5m --seed 1    # about 6.5 minutes
```

It starts seven nodes with 30 ranges on ports 17000 to 17020, with `--range-size 128KiB --dead-after 20s`. Six faults
come with no traffic, then 26 kinds under traffic (`outside/faults.go`), and last a power cut to every node, after which
the record is checked. Splits and lease transfers go on throughout. It exits 1 if a promise broke.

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

## Checked by a separately written client

Commit efd5506, seed 9, `--duration 4m`, round trips of 30, 75 and 45 ms, on a shared 32-core machine. "Load" is its load
average.

| Promise | Verdict | Measured |
|---|---|---|
| No two nodes serve a range at once | held | 1506 leases |
| A read reflects all that was acknowledged or read before it began | held | 17028 reads |
| A failed or deposed node refuses, or answers freshly | held | 4871 reads sent straight to one |
| Writes take effect in real-time order, with no gap | held | 31922 appends |
| An acknowledged write survives the faults and a last power cut | held | 31732 appends |
| No write is acknowledged before a majority has synced it | held | 210 writes with disks stalled or slow |
| One request ID applies once | held | 47659 appends |
| A repeat returns the first result, at once or after splits, moves and restarts | held | 10088 repeats |
| A refused write never happens | held | 13795 refusals |
| Revisions rise with each write, and never go back | held | 48950 revisions |
| A batch is atomic, and keeps its bounds | held | 11913 scans of a bank |
| Conditions, operations and their errors are as batch.proto says | held | 4976 random batches |
| Scans and range deletes are exact across splitting ranges | held | 1710 spans |
| Large values come back whole | held | 105 reads of up to 2 MB |
| An etcd write applies once if acknowledged, and not if refused | held | 4896 puts |
| etcd's API answers and refuses as documented | held | 33 cases |
| Limits hold to the byte, and a refusal changes nothing | held | 33 cases |
| No traffic: a user range regains a lease within 10 s | held | 6 faults; worst 1.23 s (deaf of n2, load 1.81) |
| No traffic: a system range within 3 s | held | 6 faults; worst 1.34 s (deaf of n2, load 1.81) |
| Under load: a user range within 10 s | held | 31 faults; worst 5.15 s (bridge of n5, load 8.21) |
| Under load: a system range within 3 s | held | 31 faults; worst 1.33 s (deaf of n5, load 13.08) |
| 99% of leases are home within 60 s of the heal | held | 44 heals; worst 8.38 s (region of n3, load 2.06) |
| The cluster is whole again within 3 minutes | held | 44 heals; worst 8.58 s (region of n3, load 2.06) |
| While majorities live, a retried request is answered within 15 s | held | 33014 requests; worst 9.17 s (asked at 14:12:19, load 14.27) |
| The HTTP paths answer while the disk is stalled | held | 12 calls |
| Commands print and exit as documented | held | 57 cases |
| No node panics, or exits without cause | held | 289 checks |

An earlier run, at 367435e, broke the row for commands four times: an operator's command that was given several addresses
failed if the first node to answer was still starting. Commands now prefer a node that is serving. The `stalled-start`
fault checks it.

Three other full runs broke no promise. They came before `stalled-start` was written.

| Commit, seed | Run | Appends; reads | Worst gap with no traffic, user / system | Under load | Home |
|---|---|---|---|---|---|
| 3851c0a, 1 | 4 minutes, 22 kinds | 49,942; 17,056 | 1.25 / 1.30 s | 2.38 / 1.37 s | 8.4 s |
| 0361b0d, 2 | 10 minutes at 75, 150 and 85 ms, 25 kinds | 107,751; 40,814 | 1.36 / 1.67 s | 6.93 / 2.10 s | 8.6 s |
| 0361b0d, 4 | 4 minutes of `bridge`, `long-sleep` and `wrong-clock` | 46,010; 16,835 | | 7.17 / 1.99 s | 2.6 s |

The gaps near 7 s are all `bridge`: one node is dead, and the holder is cut off from some peers and not others. That is
the documented wait for expiry. It is inside the promised 10 s, and far above the usual 1.2 s. A run that was stopped early
saw 7.67 s, and was also the first to meet the fault in the commands.

A request's wait is mostly this client's doing: it picks nodes at random, and gives a paused one 1.5 s each time.

## Each check can fail

`--lie` puts a liar between the client and an honest store. It replays old answers and polls, changes request IDs, refuses
writes that happened, acknowledges half a batch and doubles etcd's puts. With
`--lie --seed 3 --duration 15s --faults isolate,sigkill,no-majority`, each of the first 17 rows broke. The lies come
together, so `go test -C outside .` also plants one flaw at a time in the records of appends, leases, gaps and etcd's puts,
and expects just the right rows to break. The rows for going home, repair, HTTP and panics have not been seen to fail.

## The manual, followed by hand

These worked as written, with loopback addresses in place of the examples': the lab, the demo, `verify`, the workload with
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
| The brief's scale, renewal cost, system ranges first in a storm, transfers behind queued snapshots | The lab has seven nodes and about a hundred small ranges |
| No request starts an acquisition | It cannot be seen from outside. Recovery with no traffic is checked instead |
| Limits on overload, connections and message size; `DISK_FULL` on every replica | They need more load, or more faults, than it makes |
| The Go client's retries and errors, and the ledger's | It uses neither |
| A backup under writes and faults; a block-level rollback; a stopped monotonic clock; `RangeStream` | Not written |
| The systemd unit, alerts, the console in a browser, and the manual's `go test`, `.ci/run` and `versus` commands | Not run |
