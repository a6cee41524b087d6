# `backup s3://bucket/day` succeeded into a local folder

**Found by** an independent test of 0.2 as a new user, by a model.

**How it showed.** The command exited 0, and so did `restore --check` with the same argument. The only copy was in `./s3:/bucket/day`, on the machine that ran the command.

**Cause.** Every URL is also a valid relative path, and the command makes its directory if that is missing.

**Fix.** One check, before any command runs, refuses an argument or flag that names a file or directory and begins with a scheme. The same mistake made a node's data directory, a lab, and an authority's keys in such a folder, so the check is not in `backup`.
It asks for one slash only, since a script that joins paths turns `s3://` into `s3:/`. A folder that really has such a name, as 0.2 may have made, is reached as `./s3:/...`.

**Fixed with it.** A backup in format 1 has each range from a different moment, and `restore` only printed a notice, which a script does not read. It now needs `--mixed-moments`.
`backup` also refused the root of a new volume because of its `lost+found`.

**Tests.** `TestAURLIsNeverTakenForALocalPath` in `internal/cli`. `TestAStoredBackupIsRestored` and `TestABackupGoesIntoTheRootOfANewVolume` in `internal/ops/backup`.
