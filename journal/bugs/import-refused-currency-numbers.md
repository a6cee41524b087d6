# Import refused a currency that was given by its number

**Found by** an independent test of the fixes to `import`, by a model.

## How it showed

A file whose column `Currency Code` had 978 was refused for an account in EUR. Release 0.3 had ignored the column, and posted the file.

## Cause

The new check of each row's currency compared only letters.

## Fix

A number of ISO 4217 stands for its letters. The table was made from Debian's `iso-codes`, and a model added the newer ZWG and XCG. Ignoring such a column would again have posted a row in 392, the yen, as euros.

## Test

`TestACurrencyMayBeGivenByItsNumber`, which failed before the fix.
