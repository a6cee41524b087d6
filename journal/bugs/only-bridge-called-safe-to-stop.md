# The only bridge between two regions was called safe to stop

**Found by** an independent test of operations, by a model.

## How it showed

Of five nodes, one in central was down, and east and west were cut apart. `node safe-to-stop` agreed to the other node in central. After
the stop none of 14 ranges had a lease.

## Cause

Each holder judged by the followers that it heard. When the holder is the node that stops, what counts is whether they hear each other.

## Fix

Each node reports the peers that it does not hear. If any of those answered too, the holders are asked again with the list of cut links. A
range is safe if some other replica has working links to a caught-up majority. A link that is down one way counts as down.

With a link cut, the answer takes a second look, after a pause of 400 ms. That was not measured.

## Test

`TestTheOnlyBridgeIsNotSafeToStop` in `internal/ops/admin`. On real processes, the same node is still called safe with the link up.
