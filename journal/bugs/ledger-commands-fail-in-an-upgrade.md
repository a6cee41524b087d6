# Ledger commands failed at random during an upgrade

**Found by** an independent test of upgrades, by a model.

## How it showed

With two nodes of five upgraded and all five named, 9 and 16 of 20 posts failed.

## Cause

A node's answer that it lacks a call was taken as final.

## Fix

The command drops that address and tries the others. It fails only if no other answers.

## Tests

`TestALedgerCommandPassesOverNodesThatLackItsCall`.
