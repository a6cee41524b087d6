# Commands reported goals that they had not reached

**Found by** an independent test of operations, by a model. The last three were leads, or came from reading the code.

## How it showed

- `placement set --wait` exited 0 with none of 11 leases where it said, after another policy had replaced its own.
- A repeat of an interrupted `init` exited 0 with none of 1,001 ranges leased.
- `node recommission` said that a drained node "may take leases".
- `node drain` could say that its mark had been taken off, when it had not.
- `node recommission` took the mark off a node that a recovery had barred for good.
- `Admin.Transfer` with no range moved the first range's lease.

## Cause

Each took a step's success for the goal's. Progress is judged by the present policy, whichever that is. An existing cluster was taken for a
finished one. The mark came from a cached list of nodes. And a missing range read as the empty key.

## Fix

`placement set` and `unset` read the policy back after their wait. `init` always waits until every key has a lease, so a repeat on a cluster
with a range down now fails after `--max-wait`. `recommission` prints the mark that remains, and refuses a barred node. Each poll of a drain
or decommission reads the list of nodes, and says that the mark is unconfirmed if it cannot. A transfer with no range is refused.
No cost was measured.

## Test

`TestCommandsReportWhatCameOfThem` and `TestARepeatedInitWaitsForLeases` in `internal/cli`. `TestWhatRemainsIsJudgedByTheStoredMark`,
`TestALostNodeCannotBeRecommissioned` and `TestATransferMustNameItsRange` in `internal/ops/admin`.
