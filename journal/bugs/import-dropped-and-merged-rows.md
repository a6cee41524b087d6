# An import dropped rows, merged them or posted them twice, and exited 0

Three independent tests found these, all by a model: one of files, one of the manual and one of the ledger.

| Input | What happened | Cause |
|---|---|---|
| A database's export with tabs, where one note starts with `"` and a later one ends with it | The rows between became part of the first note | CSV's quoting was applied to a file that has none |
| The quoted IDs `"a"` and `"a "` | They were one payment. A repeat of `"inv-7  "` was posted again | Every cell was trimmed, and every line ending was rewritten |
| Two sales with the ID `#N/A` or `1.23457e+17`, or with 16 digits cut to 15 | The second was "posted earlier" | The guard knew only `E+`, and a second row with the same ID passed for a repeat |
| A row in JPY for an account in EUR. A bank's `Debit/Credit` column | It was posted in EUR. A debit was posted as a credit | Both columns were ignored |
| A statement with the ID `2027.10`, saved by a spreadsheet | `2027.1` was posted | Export escaped only whole numbers and exponents |

## The fix

A row is posted as it was written, or the file is refused by its line.

- A file may name an account and ID only once. That needs no list of the ways in which IDs get ruined. The list is kept too, and is longer, since one ruined ID in each of two files would still merge them.
- A cell of several lines is refused if it has separators and an account in it. A cell that has swallowed the end of a row must have those, in any order of the columns.
- Data keeps its bytes. The header shows whether the file pads its cells for layout.
- Export escapes any text with a digit whose only letters are an exponent, a month or a half of the day, unless it is a short whole number.

## What was considered and dropped

- **Keeping the spaces of a quoted ID.** 0.3 trimmed them, so repeating one of its imports would have posted those rows again. They are refused, and the error gives the escaped form.
- **Refusing a repeated ID only if the times differ.** Many files have no times, and two coffees cost the same.
- **Refusing a cell whose later line reads as a row.** With the data in the first column, the last line of every honest cell of two lines does.
- **An apostrophe before every exported ID.** It is the simplest rule, but would break each program that reads statements.

The wider escapes at first caused a bug, which an independent test of the fix found, by a model. Import undid them in every file, so the ID `'2027-001`, which 0.3 had posted with its apostrophe, was posted again without it.
They are now undone only in a statement, and such an ID is refused in any other file. 0.3's `import` cannot be told of them, so the changelog says not to give it a new statement.

A lone ID of 16 digits that was cut to 15 looks like any other, so nothing can refuse it. Months are known only in English. No real spreadsheet was run.

The same change makes a file that cannot be read exit with 2, as the manual says, and reads zones after a space or a time with no seconds. Those had been refused as not starting with their year.

**Tests.** `TestStrayQuoteMarksSwallowNoRow`, `TestDataIsPostedAsItWasWritten`, `TestABadRowIsNamed`, `TestExportedTextStaysTextAndImportsAsItWas`, `TestEveryWayOfSavingAFileGivesTheSamePosts` and `TestAnImportChecksEverythingFirstAndCanBeRepeated`. Each fails without the fix.
