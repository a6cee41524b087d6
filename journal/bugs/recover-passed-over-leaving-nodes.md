# `recover --create-empty` gave keys two holders

**Found by** an independent test of the core, by a model.

**How it showed.** Five nodes were being decommissioned, and went down with one range still wholly on them. `recover --create-empty --confirm` succeeded with no `--lost`.
When they returned, both ranges served the keys and acknowledged writes, with no end.

**Cause.** A silent node that is leaving was waited for only if a lost range named it, or some keys were listed as missing. With the flag those keys are not listed, and name nobody.

**Fix.** Such nodes must answer or be named as lost whenever a range's last members are in doubt. That is so if it has no copy, or its source is a remnant, is in old files, or
names a member that knows itself removed.

A source that was only away shows no such sign, which was first left as a limit in the manual. But it could give up the newest copy and leave two holders, so a
decommissioned node must now always answer or be named. The rule above remains for nodes that were replaced, which can never serve again.

**Cost.** A cluster's first recovery asks for the nodes that were decommissioned long ago, and bars them.

**Test.** `TestALeavingNodeIsMissedIfKeysMayHaveMovedThere` and the plan's table of refusals in `internal/ops/recovery`. One case of that table had required the opposite.
