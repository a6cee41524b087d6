# A retry across a restore applied twice

**Found by** a review of the journal and documents, by a model.

## How it showed

An add of 5 was backed up, restored, and repeated under its request ID through `KV.Do` five seconds later. The balance was 10.
Ledger posts were safe, since their IDs are keys.

## Cause

A backup has no request IDs, so the restored range took the ID for a new one.

## Fix

A range already has a mark, before which it answers `ID_TOO_OLD`. Restored ranges start with it at [the time of the restore](restore-trusts-one-clock.md).
That needed no change of format, so released backups gain too.

It left one case: an ID may be up to ten minutes ahead of the cluster's time, and so later than the restore. Now the node that exports a range also reads
its newest request IDs from the same pin, and the manifest has the latest date among them. The mark is no earlier than that. It passes on to the next backup too.

## On the way

Putting every mark ten minutes ahead was rejected, since it would refuse all honest IDs after every restore. The engine already has a bound on its IDs in memory, but after a restart
that is up to two minutes ahead, with the same effect. The date is not in the export itself, since replicas forget IDs at different moments and their checksums must match.

## What is left

A backup that 6117f8f wrote has no such date. An ID from before it and a new one of the same date then look alike, so nothing but refusing both could close that. [A later fix](ids-ahead-in-a-first-backup.md) does so.

## Cost

A backup reads about two minutes of each range's request IDs, on one replica. That was not measured. If it does hold an ID from ahead, all ranges refuse earlier IDs until that date.
This version's Go client then takes one more round trip, and 6117f8f's fails its writes until then.

## Tests

`TestARestoredClusterRefusesRequestIDsFromBeforeIt` and `TestARestoredClusterRefusesAnIDThatWasDatedAhead` in `internal/ops/backup`, and
`TestARestoreRefusesIDsUpToTheBackupsLatest` in `internal/cluster/bootstrap`.
