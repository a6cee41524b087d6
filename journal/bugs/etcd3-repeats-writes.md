# The npm client etcd3 repeats writes by itself

**Found by** a review of the journal and documents, by a model.

## How it showed

By reading: `etcd3` sends a call again after its own deadline or a broken connection, so a write can apply twice. The README said without a limit
that a retried write applies once.

## Cause

etcd's API has no request IDs, so a node cannot tell a repeat from a new write. etcd behaves in the same way.

## Fix

No server can fix this. `docs/etcd.md` shows how to turn the retries off, and the promise is stated for our own clients. The first draft of that
example used `Policy.noop`, which the version of `cockatiel` that `etcd3` installs does not have.

## Test

Against a mock server that always answers `DeadlineExceeded`, `etcd3` 1.1.2 sent one put three times by default, and once with the documented setting.
That check is not in the repository.

## The repeats that a node provoked

A node that cannot serve closes its clients' connections, just when their writes are stuck and may yet commit. So the product itself caused the repeat, with no crash.

It now ends those writes first, and they get `DataLoss`, which `etcd3` does not retry, or `Unavailable` if they were never sent. It waits 50 ms for gRPC to write the answers, and then closes. A write that arrives meanwhile is held and never run, so its repeat is harmless.
Refusing those at once was rejected, since a caller in a loop would fail many writes on a connection that still looks good. A node that is stopping does the same before its grace ends.

An answer that cannot cross the network in time is still lost with its connection, as in a crash. `TestWritesAreAnsweredBeforeTheirConnectionsClose` covers the order.

## Why the rest cannot be fixed

Take two histories. In one, a client puts `a=1`, loses the answer and repeats the put. In the other, it puts `a=1`, its deadline passes, and its program decides to put `a=1` again, perhaps to undo another's write in between.
The nodes receive the same bytes at the same times in both: `PutRequest`, `DeleteRangeRequest` and `TxnRequest` have no ID, and a repeat by the library is a new gRPC call. The first history needs one write and the second needs two, so any rule is wrong in one of them.

- Dropping a request that equals a recent one would acknowledge a write that never happened, which is worse than today's repeat.
- Doing so only if the first answer was not delivered does not help. A node cannot know that, and the second history has the same lost answer.
- Refusing `etcd3` by its user agent would refuse every program on grpc-js, including those that have turned retries off.
- An ID in the call's metadata would work, but only for a client that is changed to send one. Such a client can already use a compare.

So it stays as `etcd-repeats-apply-twice`. `TestAPutThatItsClientRepeatsAppliesOnceOnlyWithACompare` shows it, and fails if the node adds a repeat of its own, or if a compare does not stop one.
