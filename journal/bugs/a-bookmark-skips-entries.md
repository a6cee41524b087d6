# Two kinds of bookmark skipped entries

**Found by** an independent test of the ledger, by a model.

## How it showed

The bookmark of an empty statement was accepted after a restore, and 3 of 5 new entries were on no statement. So was any bookmark in a rebuilt cluster that had opened the account at the same revision.

## Cause

A bookmark that had passed no entry was a bare number, and was never checked. And the seal that lets a bookmark skip its check did not cover the cluster.

## Fix

An empty statement's bookmark now covers the entry before it. A bare one from another history is refused, since nothing can vouch for it. Refusing alone would have failed sound bookmarks after every recovery.
The seal covers the cluster's ID, so each bookmark from 0.3 is checked against the entries once.

## Tests

`TestEveryBookmarkNoticesAnotherHistory`.
