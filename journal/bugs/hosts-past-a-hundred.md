# `cert create-node` called its 101st host an unexpected argument

Found by a model that used the commands as an operator would.

## Cause

A limit of 100 hosts was enforced by the check of a command's form, whose message names no limit. `cert renew` and `workload merge` did the same. One certificate for 90 nodes, with a name and an address for each, was already over it.

## Fix

The commands take any number. The authority limits what matters to a handshake, which is the hosts' size, to 32 KiB, and says so. That fits every list that was accepted before.

## Test

`TestANodesHostsAreLimitedOnlyByTheirSize` in `internal/cli`.
