# Some refusals for load were not counted

**Found by** an independent test of etcd's API, by a model.

## How it showed

Streams, and etcd's large ranges, were refused for load while `overloads_total` stood still.

## Cause

The counter rose only where a refusal was put in a response of our own API.

## Fix

Refusals of streams, of results that are being gathered, of `Locate` and of unread calls count too. Connections past the limit still do not,
since they are refused before any request. It costs nothing.

## Test

`TestARefusalToGatherIsCounted` in `internal/admission`, and `TestCallsAreChargedBeforeTheyAreDecoded` in `internal/gateway/server`.
