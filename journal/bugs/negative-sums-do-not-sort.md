# Negative sums in keys did not sort by number

**Found by** an independent test, by a model, which reported it as a suspicion.

## How it showed

A splice pads a sum "so that keys sort by number". A counter that went below zero gave `-001` and `-002`, which sort the other way round.

## Cause

No padding makes signed decimals sort as bytes.

## Fix

A `Put` whose key would have a padded negative sum undoes its batch as out of bounds. Another encoding would have changed keys that are
already stored. A `Get` can still name those, a width of 0 still takes any sum, and released logs replay as they did. A program that
counted below zero must start its counter high, or not pad. The cost, a comparison for each splice, was not measured.

A sum that outgrows its width does not sort either. That is not refused: it would stop a running program at a round number, and 19 digits hold any sum.

## Test

`TestANegativeSumIsNotPaddedIntoAKey` in `internal/rules/batch`. The model that batches are compared with has the same rule.
