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

`Options.Cluster` pins a program to one cluster.

## When the other cluster is down

An address that was silent for that second, refused the connection or had a node that was starting could not object. So the same command line wrote to one cluster or the other, according to which was up.

Now a command acts only on a cluster that has most of its addresses. An address counts if it names that cluster, or if that cluster has a node there or had one that was removed, which the answer to the health check lists. Names are resolved if they do not match as text.
Two clusters cannot both have most of a list, so a command line always means the same one. Any one live address still does, if the others are those of its peers.

Asking for every address, and not for most, was dropped. The cluster cannot know the address of a proxy, so one node's failure would stop every command that goes through proxies.

**Cost.** A list of proxies' addresses, or of others that the nodes do not advertise, is refused once half of them are down, after `--timeout`. The error says to name only the running ones.
A node of 0.3 lists no addresses, and is believed as before. A list that has passed mostly to another cluster means that one, as a single address does.

## Tests

`TestACommandKeepsToOneCluster` and `TestACommandActsOnlyOnAClusterThatHasMostOfItsAddresses` in `internal/cli`, and `TestAPutRefusesTheAddressesOfTwoClusters` in `test/faults`.

An independent test of that change, by a model, found two lists that were refused. An address with no host, such as `:7000`, was not resolved, and now is. The address that a node has moved from is recorded nowhere, so it still counts against the cluster. The manual had said otherwise.

The health check first sent a header for each address. A reader, a model, noted that 90 of them come close to the number that some proxies allow, so they now share one (`TestAllAddressesTakeOneHeader`). No proxy was seen to refuse them.

A rerun of an older case, by a model, found a regression. During an outage, 6 of 480 runs of `put` with two addresses failed at once, where they should have waited. Nodes that cannot serve turn a new connection away at first, and the check gave up if that happened at every address. It now tries again until the timeout (`TestACommandThatHasReachedANodeOutlastsProbesThatAreTurnedAway`).

## A moved node's old address

To a command, a moved node's old address looks exactly like the address of another cluster's node that is down. So no change to the command alone can accept the first and refuse the second.
So each node's record now keeps the address that it last moved from, and nodes name that too. Release 0.4 drops the field, so the comparison that tells two histories of the list of nodes apart ignores it.
Only one earlier address is kept, so that records do not grow where addresses change at every restart. `TestARecordFollowsANodeBackToItsOldAddress` checks it.
