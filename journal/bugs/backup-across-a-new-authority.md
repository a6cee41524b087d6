# A backup failed when the certificate authority was replaced

**Found by** an independent test, by a model, as a lead from reading. It was then reproduced on real processes.

## How it showed

The three steps of replacing the authority were carried out while a slow backup ran. The nodes closed its connections, as they should. It could open no new ones, and failed after `--max-wait`.

## Cause

Nodes and Go clients read their certificates again every 2 s. Commands read theirs once.

## Fix

A command reads its files again for each connection, and keeps the earlier ones if they cannot be used. That covers `restore`, `recover` and `scrub` too.

## Cost

Three small reads of files for each connection.

## Test

`TestACommandFollowsAChangeOfAuthority` in `internal/net/certs`, which fails without the fix. On real processes the backup now finishes, in one run.
