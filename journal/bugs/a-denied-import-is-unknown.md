# An import that was denied said to run it again

**Found by** an independent test of the manual, by a model.

## How it showed

With a certificate that could only read an account, `ledger import` exited with 4 every time, so a job that obeyed the manual never stopped. Rows of other accounts were posted.

## Cause

Every error after the first checks was called an unknown outcome.

## Fix

The checks now try the right to each account, by posting no rows to it. A later error that repeating cannot cure, such as `damaged`, keeps its own name.

## Tests

`TestAnImportChecksItsRightsFirst`.
