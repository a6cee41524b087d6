# A lost entry with other data passed for the one that had replaced it

**Found by** an independent test of [the fingerprint](lost-entries-that-add-up.md), by a model.

## How it showed

A post was archived, lost in a recovery, posted again with other data, and archived again. A second recovery of the archive's entries uncovered the first. The check passed, and a repeat of the post applied twice.

## Cause

The fingerprint covered only each entry's balance and ID. A post compares its record's digest with the entry, and took the mismatch to mean that the ID was unused.

## Fix

It covers the time and the data too.

## Cost

Archivers and checks hash each entry's data. That was not timed.

## Test

`TestALostHistoryWithOtherDataDoesNotPassForTheOneThatSurvived` in `ledger`.
