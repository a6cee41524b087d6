# `ledger import` posted debits as credits

Found by a model, which tried the faults that other ledgers have reported.

## How it showed

Five files had unsigned amounts, with the direction in a column named `side`, `entry_side`, `Af Bij`, `D/K` or `Soll/Haben`. All five left a balance of +1,550 in place of -950, with a notice and exit status 0. A row whose `status` was `failed` was posted too.

## Cause

The import ignored every column that it did not know, unless the name matched a pattern for signs, types or currencies. Each earlier fix had added to those patterns, and no list can cover every language and program.

## Fix

An unknown column refuses the file, unless `--ignore-column` names it. So does a cell in a column with no name. The five patterns for columns and types are gone, and so is the vote among a file's rows on whether its `kind` is ours. The two documented names `currency code` and `ccy` stay.
A statement's `kind` and `transfer` cannot be ignored, since its legs would become plain posts.

## Test

`TestAnUnknownColumnRefusesTheFileUnlessItIsIgnored` in `internal/ledgerapi/sheet`, and `TestAnImportIgnoresOnlyTheColumnsThatItIsToldTo` in `internal/cli`.
