# `recover --create-empty` gave keys two holders

**Found by** an independent test of the core, by a model.

**How it showed.** Five nodes were being decommissioned, and went down with one range still wholly on them. `recover --create-empty --confirm` succeeded with no `--lost`.
When they returned, both ranges served the keys and acknowledged writes, with no end.

**Cause.** A silent node that is leaving was waited for only if a lost range named it, or some keys were listed as missing. With the flag those keys are not listed, and name nobody.

**Fix.** Such nodes must answer or be named as lost whenever a range's last members are in doubt. That is so if it has no copy, or its source is a remnant, is in old files, or
names a member that knows itself removed.

**Left.** A source that was only away shows no such sign. Asking for every node that ever left would cover that, but would bar machines that were decommissioned long ago in
each recovery. The limit is in the manual.

**Cost.** In those cases the plan asks for nodes that left long ago too, once.

**Test.** `TestALeavingNodeIsMissedIfKeysMayHaveMovedThere` in `internal/ops/recovery`.
