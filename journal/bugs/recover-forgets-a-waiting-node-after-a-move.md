# A recovery forgot a waiting node once the survivors had changed address

**Found by** an independent test of [the fix for restarts](recover-forgets-a-waiting-node.md), by a model.

## How it showed

The only newer copy was in the files of a node that waited for a new ID. It went down, and both survivors restarted at new addresses. `recover --confirm` then rebuilt from
their older copies, and a balance of 1000 read 100.

## Cause

A node ignored its `applicants` file at any address but the one at which it had written it. That was meant to keep a staging copy from calling the original cluster.

## Fix

At another address the node reports who has waited, and leaves out where. `recover` calls nobody for such an entry, and refuses unless some host lists that node's old files.

The finder suggested dropping the file only if the directory is a copy. But a copy that is started with `--moved` is as real a survivor as any other.

## Cost

A recovery of a staging copy can now need `--abandon-old-files`.

## Tests

`TestAtANewAddressANodeRemembersWhoWaitedButNotWhere` in `internal/node`, and `TestAWaitingNodeWithNoAddressIsMissedUnlessItsFilesAreListed` in `internal/ops/recovery`.
The finder's script, on node processes, now gets the refusal.
