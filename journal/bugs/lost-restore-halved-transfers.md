# `lost restore` brought transfers back with one leg

**Found by** two independent tests, of backups and of recovery, by models.

**How it showed.** All the accounts of some transfers were put back from one backup that was taken under load. The trial balance was up to 500 EUR short. `restore` of the same backup gave 0.

**Cause.** A backup has the open parts of transactions, and a restored cluster finishes them. `lost restore` dropped them, even where the backup had another part as committed.

**Fix.** Package `unfinished` gives all the backup's records to the `txn.Poll` that a cluster would use, and runs the parts that commit with the same `batch.Evaluator`, before the keys are sent.
A group thus ends its loss with its transactions already in it.

To load the records into the running cluster, as `restore` does, was rejected on paper. A surviving range has forgotten the transaction and answers that it is lost, so a committed one would be aborted.
And a range that is refilled first would ask one that has yet to get its record. To finish them in the command for `restore` too would make each shard read the whole backup.

**Test.** `TestBothKindsOfRestoreFinishTheSameTransactions` has a transfer in each state that a backup can find.

**Cost.** The command keeps in memory one key group at a time for each range, if that group has an open part.
