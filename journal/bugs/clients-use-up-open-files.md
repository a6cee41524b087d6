# Clients could use up a node's open files

**Found by** a review of the journal and documents, by a model.

## How it showed

Under a low limit on open files, clients connected until it was reached. The log could not open its next file, and the node stopped.

## Cause

The limits on clients and on open tables were constants, and the node never read its own limit.

## Fix

The node shares its limit out among clients, tables and HTTP, and refuses surplus clients: `internal/node/limits.go`. That was done before this report
was read. With 320 client connections under a low limit, a node then wrote 100 MB and kept running. It costs nothing under an ample limit.

## Test

`TestACrowdCannotUseUpANodesOpenFiles` in `test/faults`.
