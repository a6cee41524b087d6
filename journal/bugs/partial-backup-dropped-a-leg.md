# A partial backup dropped a transfer's leg in silence

**Found by** an independent test of backups, by a model.

**How it showed.** A transfer had voted yes in a range that the backup has, and its other leg was in a range that was down. Both kinds of restore left the first leg out, and served its account as if nothing were in doubt.

**Cause.** A part with no record counts as a vote of no. That is true of a range that was copied, and unknown of one that was not. A transaction commits once all its parts have voted yes, so this one may have been acknowledged.

**Fix.** No rule can find the outcome, since a yes and a no in the missing range give the very same backup. So the backup does not know such a group's values, and the group is now lost like any other keys that it does not know.
Both commands name the transactions. Another backup can fill the group, and `lost restore --mixed-moments` takes it from this one without them. A shard reads those of the other shards' pieces that could decide one of its transactions, so all shards agree.

| Other way | Why not |
|---|---|
| Commit the part | If the missing leg was a debit that was declined, that makes money |
| Only name the transactions | The account would answer with a balance that may lack an acknowledged payment |
| Load the group's other parts unchanged | A `lost restore` straight after the restore would bring their writes, and the cluster could then commit them again. They keep their votes, and lose their writes |

**Cost.** More accounts can be unavailable after `restore --partial`, until one more command has run.

**Test.** The case "a partial backup" of `TestBothKindsOfRestoreFinishTheSameTransactions`.
