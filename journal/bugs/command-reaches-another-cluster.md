# An operator's command could go to another cluster

**Found by** an independent test of operations, by a model, as a lead.

## How it showed

It was not seen on real processes. With two test servers in different clusters in `--addr`, `node drain` went to whichever answered first.

## Cause

Each call of a command chose the first address that was serving. Nothing said which cluster that was in.

## Fix

The answer to a health check names the cluster. A command's first admin call hears its addresses out, for up to a second after the first
answer, and fails if they disagree. Its later calls keep to that cluster. So an address that is silent, and does not refuse, adds that
second to a command. That was not measured.

The commands on keys still choose as the client does: the first address to answer decides. A certificate authority for each cluster
prevents that, and so does `Options.Cluster` in a program.

## Test

`TestACommandKeepsToOneCluster` in `internal/cli`.
