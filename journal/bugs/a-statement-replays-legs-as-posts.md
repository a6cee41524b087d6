# A replayed statement turned legs into plain posts

**Found by** an independent test of the manual, by a model.

## How it showed

The restore runbook says to repeat payments from the old cluster's statements. `statement --csv` into `import` posted each leg as a plain post. A captured hold stayed open, the capture's own repeat was a conflict, and under a new ID a hold of 500 had paid 900.
A leg that the account still had was reported as a conflict with "another amount or other data".

## Cause

The commands dropped the field that marks a leg, and nothing marked a capture.

## Fix

Every form of a statement has each entry's kind. `import` never posts a leg. It looks each one up, and refuses the whole file unless the account has it. It also refuses a statement from 0.3, which cannot say.

A capture's legs are marked by a leading zero in the ID's length, which earlier releases read as the same number. The hold's ID could not be added without those releases taking it for data, so `import` cannot rebuild a capture.
Nor can it rebuild a transfer from one account's statement. The runbook now says what a statement lacks.

Banks' files often have a column `kind` with values such as `transfer`, so that column counts only beside a statement's other columns.

## Tests

`TestAnImportNeverPostsALeg` and `TestEntriesTellCapturesFromTransfersAndPosts`.

## A statement that had lost columns

A later reading, by a model, found that deleting `seq`, `transfer` and `data` made a statement pass for another file, whose legs were posted. Any rule about the columns' names has such a gap, so the cells now decide too.
A transfer's name under `transfer` marks a leg in any file. So does `transfer` or `capture` under `kind`, unless that column has a foreign word and never says `post`. The cost is that a bank's file of nothing but transfers is refused until its column is renamed.
`TestALegIsNoPostWhileAnyColumnShowsWhatItIs` tries every set of columns, and failed before this.
