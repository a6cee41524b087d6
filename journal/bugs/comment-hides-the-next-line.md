# A comment in a flag hid the next line

**Found by** an independent test, by a model, which reported it as a suspicion.

## How it showed

`txn --then` was given a debit, a comment, and a credit on a second line. It ran the debit alone, and exited 0.

## Cause

A comment ran to the end of the text, which was taken to be one line.

## Fix

A comment ends at a line break. A flag holds one operation, so a second now exits 2, as it always did with no comment. Cutting the flag
into lines first would have broken a quoted value with a line break in it. Rare line endings in a file, such as U+2028, end a comment too.
It costs nothing.

## Test

`TestACommentEndsWithItsLine` in `internal/cli`.
