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

That left the commands on keys, which choose as the client does. With two real clusters, `put` wrote to whichever answered first. They now dial as
before, and then ask every address for its cluster before they send anything. Asking first was considered, but with no node in reach it would have waited out the timeout twice.
A silent address adds the same second to them.

An address that is silent for that second, or whose node is still starting, cannot object. `Options.Cluster` pins a program to one cluster.

## Tests

`TestACommandKeepsToOneCluster` in `internal/cli`, and `TestAPutRefusesTheAddressesOfTwoClusters` in `test/faults`.
