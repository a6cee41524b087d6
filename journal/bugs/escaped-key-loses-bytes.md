# Two escaped keys became one

**Found by** an independent test of the client, by a model.

## How it showed

With `--escaped`, puts of two keys that differed in one Latin-1 letter left one key.

## Cause

`strconv.Unquote` turns each byte that is not UTF-8 into U+FFFD, and reports nothing.

## Fix

`textfile.Unescape` reads the escapes and keeps every other byte. The console's search box had the same call, and now refuses such text.
Files were safe, since they must be UTF-8. It costs nothing.

## Test

`TestAnEscapedKeyKeepsBytesThatAreNotUTF8` in `internal/cli`, and `TestAQuotedKeyThatIsNotUTF8IsNotTakenForAnother` in `internal/ops/console`.
