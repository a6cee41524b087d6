# The certificate for Prometheus could rewrite any balance

**Found by** an earlier test of the released build, by a model.

## How it showed

The runbook had Prometheus scrape with a client's certificate, which may read and write every key.

## Cause

There was no role below a client's.

## Fix

A new role, monitor, may read `/metrics` and nothing else. The gRPC port refuses it in the handshake. `cert create-monitor` makes one, and the runbook
uses it. A client's certificate can still read metrics, so existing scrapers go on working until they are given the new one. It costs nothing.

## Test

`TestEachRoleMayDoOnlyItsOwnWork` in `internal/node` tries each role, the monitor now among them, on each door.
