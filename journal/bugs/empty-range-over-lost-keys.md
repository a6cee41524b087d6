# `recover` could not start an empty range where a survivor had lost keys

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three disks of five were lost, and both survivors had lost their descriptors to bad blocks. Every run of `recover` failed with
"has more damage than was known". On five node processes two runs failed so, and with the fix the first succeeded.

**Cause.** A rebuild may skip only the damage that its source listed in the plan. A range that starts empty has no source, and the engine still listed losses among its keys.

**Fix.** Such a range may skip any damage in its span, which has just been cleared anyway.

**Beside it.** The same test found that a recovery waits without a reason while a survivor's disk is nearly full, since that takes no replica. The
command's line of progress now names that cause. It still waits until the operator makes room.

**Cost.** None.

**Test.** `TestARangeStartsEmptyWhereTheEngineHasLostKeys` in `internal/store`.
