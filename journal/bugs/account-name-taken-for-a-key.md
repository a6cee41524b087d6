# Commands took an account's name for a key

Found by a model that used the commands as an operator would.

## How it showed

`placement set west/7 east --wait` said that `west/7` belongs in east, and the account stayed where it was. `lease explain --key west/7` and the console described whichever range had those six bytes.

## Cause

The account's keys start with `west/{00000007`. The ledger's commands take its name, and the others took any text as a key.

## Fix

Every command that asks or says where keys are kept refuses text of that form, and prints the key to use. So does a `place` line of `init`. `--escaped`, or quotes in the file, say that the key itself is meant. The console finds the account, and takes a quoted name as a key.

Taking the name for the account in the commands would have silently changed scripts that place keys such as `tenant/7`. Asking the cluster which is meant would fail while the range is down, which is when `lease explain` is needed.
`get`, `put`, `scan`, `delete`, `feed` and splits still take any key. Keys such as `users/1000` are usual there, and what they print is true of the key.

## Test

`TestAnAccountsNameIsNotTakenForAKey` in `internal/cli`, and `TestAnAccountsNameFindsItsKeysUnlessItIsQuoted` in `internal/ops/console`.
