# Keys with no copy time out, and do not fail at once (open)

**Found by** a model that compared the manual's promises with each other. A key that a recovery finds in no copy is meant to fail at once as lost.

**Cause.** Only a range can answer that its keys are lost, and `recover` gives such keys one only with `--create-empty`.

**Not fixed.** To make that the default is a change of one line, and would lose data. The new range would count as healthy, so [a disk that turned up later could no longer be recovered from](../lost-keys.md#what-stays-as-it-was).
A record in the range directory that routers understood would be safe. It is a new format, and was not built. Nodes could instead infer it, when every replica of a route is on a node that is marked as lost. But routers keep such a route and never wait for its lookup, and the directory is corrected only after the nodes are marked. Meanwhile the plan, `lost list` and an alert all name the keys.

**Test.** `TestKeysWithNoCopyGetARangeThatCallsThemLost` in `ops/recovery`, marked `keys-with-no-copy-time-out`. It fails outright if the plan does not list them.
