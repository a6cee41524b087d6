# A node that had used up its CPU quota still stated room for 2,500 requests a second

Found by a model, in one of three runs with [a quota on one node](../cpu-quotas.md).

## How it showed

The node kept 15 of its 16 leases. Its stated capacity was twice its load, so it looked half idle.

## Cause

A node never stated less than `health.LeastCapacity`. That floor assumes that the system would take time from other processes. A node that uses up a quota by itself has nobody to take it from.

## Fix

The floor does not apply while the node's own use is over two thirds of its quota. It still does when other processes use up a shared quota, so a quiet cluster in one busy container keeps to its policies.
The runs on real processes have not been repeated with this fix.

## Test

`TestCapacity` in `internal/rules/balance` has both cases.
