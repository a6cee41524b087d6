# One unreadable sector stopped backups and repairs

**Found by** an independent test of backup, by a model.

## How it showed

At 6117f8f one sector of a holder's table gave EIO. Every backup failed and a new disk was never filled, while nothing was logged and
`status --check` passed.

## Cause

Pebble does not report EIO as corruption, so the error went only to whoever had asked, and the holder kept its lease.

## Fix

A read of a table that fails so counts as a [bad block](../bad-blocks.md), which is logged and counted. The replica gives up its lease and is
refilled. The finder's script then had its backup succeed at the first try, and the new disk filled. The cost was not measured.

## Test

`TestUnreadableSectorIsABadBlock` in `state`.
