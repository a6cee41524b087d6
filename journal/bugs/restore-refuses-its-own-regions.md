# A restore refused the regions that its backup came from

**Found by** an independent test of backups, by a model.

## How it showed

A cluster was made with round trips for three regions, and later got a node in a fourth. Its backup would not restore onto the same
four, for lack of a round trip. The only way on, `--no-placement`, dropped every policy. A policy that named a region which had since
been decommissioned did the same.

## Cause

A restore went through the checks that catch typing mistakes in `init`'s file. A running cluster is held to none of them.

## Fix

A restore keeps the placement as it was, and warns of each region that has no node. It is still refused if no region that the placement
names has a node. That most likely means nodes started without `--region`, and `--no-placement` then loses nothing that had any effect.
Recording the live regions in the manifest would have been exact, but released backups do not have them.

The cost is that one misspelt region among the new nodes now gets a warning, and on a terminal a question, where it was refused.

## Test

`TestARestoreKeepsAPlacementThatRegionsHaveOutgrown` in `internal/cluster/bootstrap`.
