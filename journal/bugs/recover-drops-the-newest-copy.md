# A recovery rebuilt from a stale copy, and printed the newest

**Found by** an independent test of operations, by a model.

## How it showed

The newest copy was in the old files of a node that waited for a new ID. The plan named it, and the command printed the same plan when it had finished. A key that had been raised
from 100 to 1000 read 100. It happened in one plain run of three, and always if that node's disk was slow or it restarted meanwhile. Its new ID could also be given out twice.

## Cause

Each step is planned from a new census. A waiting node is known only by its old ID, which is among the lost ones, so a census that missed it found nobody silent. The
command's own giving of an ID made it miss one, while the node set its files aside and loaded. Later plans were compared with the confirmed one only for damage.

## Fix

| Rule | It covers |
|---|---|
| A run rebuilds nothing while a node that it has seen waiting does not answer | A restart during the command |
| A process that takes the call and lists nothing is asked again until `--timeout`, and then the plan is refused | A node that is loading as a command begins, or is repeated |
| A run stops if it would use a copy with fewer writes than the confirmed plan's | Old files that can no longer be opened, and any cause not thought of |

A refusal by the node and a failure to connect have the same gRPC code. They are told apart by whether the call reached a peer.

## On the way

A test of that fix, by another model, kept the waiting node down until the command gave up, and ran it again. The second run knew nothing of the first, and lost the write.
A waiting node keeps asking members for an ID, so each member now remembers who has asked, and lists them. A plan is refused while one of those is absent, unless the
operator gives `--abandon-old-files`. That also covers a node that goes down between the plan and its confirmation. Printing a flag for the operator to pass on was rejected, since leaving it out would be unsafe.

That memory was not on disk, and there was none if all nodes waited. [A later fix](recover-forgets-a-waiting-node.md) closed both gaps.

## Cost

A lost node whose process still runs, but is too stuck to list its copies, must now be stopped first, as the runbook has always said.

## Tests

`confirmed_test.go` in `internal/ops/recovery`. The finder's cases with a slow disk and with a crash each read 1000 on real processes, in one run.
