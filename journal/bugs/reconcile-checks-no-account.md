# `reconcile` passed without checking any account

**Found by** an independent test of the manual, by a model.

## How it showed

`reconcile --all --prefix east/42` exited with 0 while that account was damaged.

## Cause

Unlike the other commands, it took the prefix as one of keys, which no account has in that form.

## Fix

It shares their flag, and fails as `no-account` if no account has the prefix.

## Tests

`TestReconcileDoesNotPassWithoutCheckingAnything`.
