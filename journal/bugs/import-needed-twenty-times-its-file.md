# Import needed twenty times its file's size in memory

**Found by** an independent stress test, by a model.

## How it showed

A legal file of 242 MiB took 5.2 GiB before anything was sent, and the command died in 3 GiB.

## Cause

The text was copied three times, and each line, row and ID had a structure of its own. The rows were then copied again, by account.

## Fix

Lines are parsed as they come. Each account's rows are packed into about the size of their text, and unpacked for one call at a time. A repeated ID is found by its hash, and confirmed among the account's rows.

The same file is now read in 3 GiB. Each account still takes about 200 bytes, so a file with one short row for each account needs more than one with few accounts.

## Test

`TestAFileTakesASmallMultipleOfItsSize`, which was marked as failing.
