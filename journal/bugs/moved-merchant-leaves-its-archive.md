# A merchant moved as documented left its archive behind

**Found by** an earlier test of operations, by a model.

## How it showed

`placement set 'east/{00000042}' west,central,east`, from the manual and the help, left the merchant's archive in east.

## Cause

Archived keys start with `east/{00000042~`, so that they are outside the key group. Only the page on the ledger said so.

## Fix

The examples leave out the closing brace, and say why. Widening a policy to keys that its prefix does not match would have put the
ledger's layout into the store. A policy that was set the old way must be set again. It costs nothing.

## Test

`TestTheExampleThatMovesAMerchantMovesItsArchive` in `internal/cli`.
