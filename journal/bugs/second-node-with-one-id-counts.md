# A second new node with the same ID counted as the first

Suspected from reading in [an earlier bug](forks-reuse-node-ids.md), and reproduced in the simulation by a model. It was not shown on real processes.

## How it showed

A node joined a range in its first incarnation. Another first incarnation then took its ID while two voters were down, and the range did not wait for it to be proved.

## Cause

A first incarnation needed no name, so nothing recorded which one the range had admitted.

## Fix

A learner is always named, and gets its vote only after that. A range's first voters still need no name, since their IDs come from the one plan that formed the cluster. Release 0.3 applies such names as it does any other. Voters that it added stay unnamed until they reboot.

## Test

`TestAnotherNewNodeWithTheSameIDDoesNotCount` in `internal/testkit/sim`.
