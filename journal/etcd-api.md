# etcd's API over batches

The aim was to give etcd's answer or error for every field of its KV service, with no second path through the store. Each call becomes a batch and goes through the node's own `KV.Do`, so it shares that admission, routing and retrying. The rules came from reading etcd 3.7.4's `etcdserver/txn` and `v3rpc/key.go`, and are checked against a running etcd.

## The code for an unknown outcome

etcd says `Unavailable` when a write times out. Its Go client does not repeat a write on that, but the npm client `etcd3` repeats any call on `Unavailable`, `Unknown`, `Internal`, `Aborted`, `Canceled`, `DeadlineExceeded` and `ResourceExhausted`. A repeat gets a new request ID, so it could apply twice. `FailedPrecondition` and the like are not retried, but say that nothing happened. That leaves `DataLoss`, which sounds worse than it is, so the message starts with "outcome unknown".

## Refusing a watch

1. End the stream with `Unimplemented`. The Go client stops, but `etcd3` treats every stream error as a disconnection, and reconnects.
2. Cancel the watch, and then end the stream. `etcd3` reported the reason, but `etcdctl` and the Go client both hung until the test timed out.
3. Cancel each watch and leave the stream open, as etcd does for one that is not permitted. All three clients report the reason. Chosen.

## Large reads without old versions

One answer holds 4 MB, and etcd's `Range` is one instant. The first page counts its range's keys and carries its revision. Later pages keep only keys no newer than that, and must find as many as were counted. So appends never fail a read, and a rewrite or delete fails it with a code that clients retry. Demanding an unchanged revision instead would nearly never succeed, since renewals and other groups move it.

A transaction cannot page, and had a trap: its writes would commit while its scan came back cut short. The evaluator now undoes a batch whose counting scan does not fit.

`count` needs every range of a span, even under a limit, and asking in turn costs a round trip each. Ranges are asked 128 at a time, for 128 KiB each. With 900 ranges on nine nodes, at round trips of 30, 75 and 45 ms on a busy machine, one `get --prefix --limit 1` over them all took 1.6 s, and one delete 1.2 s.

## What the differential test found

Three seeds of 10,000 requests agree with etcd in every field and error, with revisions compared by order within a group. They include ties in etcd's unstable sort, and its habit of sorting only the first `limit + 1` keys when given a target and no order.

One guess was wrong, and was caught at request 422: that etcd's check for duplicate writes takes a reversed span to hold its start key. It holds nothing.

## A second reading of etcd's source

Reading `v3rpc`, `etcdserver/txn` and `v3_server.go` again found what the random requests are too small or too tame to reach.

| etcd | We did | Now |
|---|---|---|
| Does not log a `Txn` of nothing but ranges, so takes one of up to 2 MiB | Refused it past 1.5 MiB | The same as etcd |
| Measures its log entry, 17 or 18 bytes more than the request | Measured the request, and not a `DeleteRange` at all | The same, to within the byte that varies by member |
| In a `Txn`, takes a revision below -1 for a compacted one | Answered from the latest | Refused, as other revisions in a `Txn` are |

Two differences were left. Past 2 MiB etcd's gRPC layer says `ResourceExhausted`, which `etcd3` retries, and we say that the request is too large. And given a sort target with no order, etcd's `RangeStream` sorts each chunk and resumes after the last key of the sorted chunk, so it can repeat keys. We answer as its `Range` does.

## Reflection

Registering the services broke `grpcurl describe` for the whole node: etcd's files import `etcd/api/mvccpb/kv.proto`, which is registered as `kv.proto`. A small resolver serves the files under both names.

## A fair ledger for etcd

A post that reads and then swaps costs two requests, and posts to a hot merchant fail each other's compares. A list that asks for the last few entries in descending order makes etcd load them all. Either would flatter us. So the adapter remembers each merchant's head, joins queued posts into one transaction, and bounds the span of a list. These options were judged from etcd's source, not raced. One process posts to each merchant, so the remembered head is always right, which is the best case for etcd.

etcd runs as its stock program, built from a module of its own, and not embedded. It needs Raft v3.7, and the workload and lab packages import ours at v3.6.
