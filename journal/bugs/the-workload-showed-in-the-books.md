# The workload's sales showed in the real books

**Found by** an independent test of the manual, by a model.

## How it showed

`workload ledger`, which the manual calls safe on a real cluster, sent invented sales to consumers of `ledger feed --prefix east/`. It also left a total under "none" in every trial balance.

## Cause

Its accounts lie under the real regions' prefixes, so as to share the real ranges.

## Fix

Listings, trial balances and the ledger's feed leave out a region such as `east/{00000042~load`, unless the prefix has all of it. `Open` refuses such a region, so no real transfer can have a leg that is hidden.
Other keys for the workload would not have hidden the accounts that it has already left. The cost is that `reconcile --all` no longer checks them.

## Test

`TestTheWorkloadsAccountsShowOnlyUnderAPrefixThatNamesThem`, which failed before the fix. Two tests of listings had used such a region for an account inside another's keys, and now use another name.
