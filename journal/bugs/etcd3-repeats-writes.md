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
