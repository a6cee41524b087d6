# Three kinds of CSV cell changed their meaning

They were found by reading, before 0.3 was released.

| Input | What happened | Fix |
|---|---|---|
| The row `east/1,a,1,250,` under `account,id,amount,data` | The extra cell was empty and so ignored. The amount was 1, and the data `250` | A row may not have more cells than its header |
| A statement with an ID that has a space at either end, or a byte that is not text | Importing it gave another ID, which would be posted again | Such text is quoted as in Go, and import undoes exactly the quoting that export makes |
| The data `x;=1+1` | Split at semicolons, as spreadsheets do in many countries, the line had a formula in a cell of its own | The same quoting, with the semicolon escaped. CSV's own quotes would not be at the start of a cell there |

**Tests.** `TestABadRowIsNamed` and `FuzzExport`. No real spreadsheet was tried.

## Found by a later independent test, by a model

Data that looked like a statement's escape was unescaped in any file, so `"C:\reports\april"` was stored with a carriage return. Only a statement's data is unescaped now. One that has lost the columns by which it is known keeps its escapes.
The columns `Currency (ISO)` and `Transaction Type` were ignored, and are now checked. `TestOnlyAStatementsDataHasEscapes` and `TestLongerNamesOfTheCurrencyAndTheTypeCount` failed before this.

## Found by an independent test of that change, by a model

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A statement from 0.3 without `seq`, as the refusal advises, was posted with escapes in its data | The change above took it for a foreign file | A file with `date`, `time`, `balance`, `currency` and `data` has the escapes of 0.3 | `TestAnOldStatementWithoutSeqLosesItsEscapes` |
| A row in USD was posted to an account in EUR | Only the first of two currency columns was read | All are read, and those that are filled in must agree | `TestEveryCurrencyColumnCounts` |
| The ID `'007` in a foreign file was posted again as `007` | The escapes of 0.3 were undone in any file's IDs | It is refused. Posting it as written would double the rows that 0.3 imported | `TestOnlyAStatementsIDLosesAnApostrophe` |

Advising a new column `kind` would not do: the wider escapes of today's statements would then take the apostrophe from an ID `'2027-001` that 0.3 wrote as it was.
The cost is that a foreign file with those five columns has its data unescaped, as in 0.3.

## That cost was a wrong answer too

Such a foreign file had its ID `'007` posted as `007`. No rule can tell it from a statement of 0.3 without `seq`, so a cell that would be an escape now refuses either file by its line. That also deleted the list of 0.3's escapes.
Whoever imports an old statement must take its escapes out first. `TestWhatMayBeAnOldStatementsEscapeIsRefused` failed before, and replaces `TestAnOldStatementWithoutSeqLosesItsEscapes`.

## Found by a third independent test, by a model

| How it showed | Cause | Fix |
|---|---|---|
| With a column named `"Fee, EUR"`, spaces around IDs and data were dropped | The space inside the quotes was taken for padding | Quoted names are left out of that test |
| The ID `"C:\reports"`, with its quote marks, was stored with a carriage return | Quoted IDs were still unescaped in any file, so that one could keep a space | No ID is unescaped outside a statement. One that would be is refused |
| A row in USD under `Transaction Currency`, or of type `D` or `DBIT`, was posted as a credit in EUR | Those words were not known | They are now. A column named `currency` still decides, since cards' statements have both |

`TestNoNameOfAColumnAndNoEscapeChangesAnotherFilesPost` failed before. Words in other languages are still only named as ignored columns, or not noticed.

An independent test of that, by a model, found one escape of 0.3 that today's statements lack: it put quote marks round a number after a space, such as ` 77`. Such an ID was posted a second time with its marks, and is now refused too. The same test has the case.
