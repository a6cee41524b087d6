# Status raised false alarms once a decommissioned node was off

**Found by** an independent test of operations, by a model.

## How it showed

With leases on the move and a decommissioned node switched off, 97 of 150 calls of `status` reported a problem.

## Cause

A lease on the move has no holder, so `status` takes a second look. It skips that when a node is silent, and the node that had left was silent for good.

## Fix

Only a silent node that is meant to stay cancels the second look. Then 1 of 150 calls reported a problem, under the same three loops of lease
transfers. The second look adds a pause of 400 ms to those calls that need it.

## Test

`TestStatusLooksAgainDespiteANodeThatWasSwitchedOff` in `internal/ops/admin`.
