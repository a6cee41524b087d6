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
