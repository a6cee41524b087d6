# A miswritten placeholder was stored as text

**Found by** two independent tests, of the client and of input, each by a model.

## How it showed

Three posts through `txn` numbered their entries with `${seq:020}`, as `printf` would write it. All exited 0, and there was one entry.

## Cause

Whatever did not match the pattern of a placeholder was plain text, so every post wrote the same key.

## Fix

A width may have leading zeros. Outside single quotes, any other `${` is a mistake and exits 2. So is `$seq`, where an earlier add has that name.

A shell that expands `${seq}` to nothing does the same harm, and leaves only an add whose name is never used. Refusing those would
break correct transactions, so it was not done. There is no cost at run time.

## Test

`TestAMiswrittenPlaceholderIsNotStoredAsText` in `internal/cli`.
