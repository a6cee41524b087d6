# Some unbraced names were still stored as text

**Found by** an independent test of the fixes to the command line, by a model.

## How it showed

After `add … as entry-no`, `txn` took `$entry-no` in a key for text, and exited 0. So it did `$seq_a` after `as seq`, and `$seq` in an `add` or a `delete`. Each run wrote the same key.

## Cause

The first fix matched a name as a run of letters, though `as` takes any word. And it looked only in the words that may have a placeholder.

## Fix

Every word is checked, for a `$` that is followed by the name of an earlier add. Text such as `$sequel` after `as seq` now needs single quotes too.

## Test

`TestAnUnbracedNameIsRefusedWhereverItStands` in `internal/cli`.
