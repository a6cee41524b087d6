# A restarted shard made one backup of two instants

**Found by** an independent test of backups, by a model.

**How it showed.** Shard 0 was stopped and run again while shard 1 was still uploading. The backup passed `restore --check`, and restored half of a transfer.

**Cause.** A shard's report named no run, and in a bucket the place looks empty until an upload ends. So the new shard 0 put the old instant's pieces in its manifest.

**Fix.** A report has the backup's ID from the plan, and shard 0 refuses any other. It also checks that the reported files exist. To name the run in every member's object
was not needed, since only a report brings data into a manifest.

Interrupting both shards used to leave a reported share behind. A shard 0 that fails now removes its plan and then those shares, and a shard that reports later finds the plan gone and removes its own.

**Test.** `TestMachinesShareABackupAndItsRestore` plants an earlier run's report.

**Cost.** A shard of 0.3 names no run, so a shard 0 of this release refuses it.
