# A restored moment lacked entries that a program of 0.2 was archiving

**Found by** an independent test of backups and upgrades, by a model.

## How it showed

A program built with 0.2's `ledger` archived entries, with clocks 240 ms apart and one link cut. 223 of its 224 deletes were stamped before their copies. A restore to a moment in between had those entries nowhere.

## Cause

0.2's client does not send the highest timestamp that it has seen, so nothing ordered its writes to two ranges.

## Options

| Option | Why not |
|---|---|
| Refuse that client once the upgrade is final | Its programs are promised to go on working |
| Stamp its writes 0.5 s ahead | The copy would be stamped ahead too, so the order would be as before |
| Delay all its writes by 0.5 s | That is right, but no payment should wait so long |
| **Delay only its deletes of a ledger's entries and IDs** | Chosen |

## Fix

A holder refuses such a delete, with a time to retry, until its clock is 0.5 s past the time in the request's ID. That ID was made after the copy was acknowledged, so the holder needs no state. A node that relays a write no longer adds its own timestamp to one that has none, which would hide its sender's release.

In the same test, none of 82 deletes was then stamped before its copy, and all five restored moments reconciled.

**Cost.** Each purge by 0.2's archiver takes 0.5 s or more longer.

**What is left.** A program of 0.2 that relies on the order of its *own* writes to two ranges still has none in a feed's marks or a restored moment. It must be rebuilt.

## A regression

The fix first went by the keys' names alone. An independent test of clients, by a model, showed that the manual's own example uses such names. An application's delete of `shop/{42}/id/N` took up to 1 s, and with a deadline of 400 ms it failed 10 times of 10. That held for any program of 0.2, and for a later one's first request.

The holder now also requires the archiver's condition on the group's `checking` key, which 0.2 puts on every purge.

## Test

`TestOnlyAPurgeThatFollowsNoTimestampWaitsOutTheSkew` in `internal/store/serve`.
