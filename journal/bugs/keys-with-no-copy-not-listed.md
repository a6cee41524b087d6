# `lost` said that nothing was lost while keys had no copy

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `recover` without `--create-empty`, `lost list` and `lost restore` said "No such keys are lost", and exited with 0.

**Cause.** They read each range's marks, and those keys have no range.

**Fix.** The commands name any keys that no listed range covers, and fail if they have found nothing else.

**Test.** `TestKeysWithNoCopyAreNotCalledSound`.
