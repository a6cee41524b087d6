# A failed backup left files, and its repeat was refused

**Found by** an independent test of backups, by a model.

## How it showed

A destination that filled up at the manifest kept `manifest.tmp`. A backup whose terminal hung up kept all its data files.
The directory was then not empty, so the same command failed.

## Cause

The clean-up knew only the data files, and only SIGINT and SIGTERM led to it.

## Fix

Saving the manifest removes what it made if it fails. `backup` winds down on SIGHUP, unless it runs under `nohup`, and is not killed by
a closed pipe under its progress lines. It costs nothing.

## Test

`TestAManifestThatCannotBeSavedLeavesNothing` in `internal/ops/backup`, and `TestCommandsWhoseSurroundingsGoAway` in `test/faults`.
