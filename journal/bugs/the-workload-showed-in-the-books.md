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

## That fix hid real legs

A model suspected from reading that release 0.3 could open such an account with a currency. A unit test showed the result: the trial balance was off by its leg, and its transfers were called torn.

The workload gives no account a currency, and a leg needs one. So listings and trial balances now leave out only accounts that have none. The feed cannot see a currency, and shows such an account's legs.
Asking for each account's currency there would cost a read for every merchant of the workload. The test is `TestAnAccountWithACurrencyIsInTheBooksThoughItIsNamedLikeTheWorkloads`, which failed before.
