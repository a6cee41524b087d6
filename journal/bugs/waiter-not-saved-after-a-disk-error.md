# After one disk error, `recover` could overlook a waiting node's files

**Found by** an independent test with injected disk errors, by a model, which looked for relatives of [a bug in the log](write-to-a-spare-that-was-given-up.md).

**How it showed.** The only copy of a write was on a node that waited for a new ID. One sync of `applicants` failed on each survivor. They restarted, the waiter stopped,
and `recover` gave the write up without `--abandon-old-files`.

**Cause.** The waiter was noted in memory, and the failed write was never repeated.

**Fix.** A node repeats the write every second until it succeeds. The first attempt repeated it at the waiter's next call. That passed its unit test and failed on real processes,
where no such call came. With the finder's script `recover` now refuses. It costs nothing.

**Test.** `TestAWaiterThatCouldNotBeSavedIsSavedLater` in `internal/node`.
