# Four limits of revocation and auditing that no rule removes

**Found by** independent tests and reviews of security, by models. **All four are open.** In the first three, some party must decide without the news of a revocation.
It then sees exactly what it would see if nothing had been revoked. So it must either accept the key in both cases, or refuse honest keys in both.

## `revoked-node-key`

Two nodes are down while a third node's key is revoked. They start, cut off from the rest, and that key calls them. Nothing on their disks or links differs from the case in which it is still the third node's key, and the three are a live majority.

| Rule | Why not |
|---|---|
| Refuse peers until the list is current | The list comes from peers, so no cluster could start |
| Let such a peer ask only for the list, until most nodes have answered | This is the nearest to a fix. But a range's five replicas can be a live majority among a minority of the cluster's nodes, and `recover` runs when most nodes are dead. Both would stop. A node that keeps running while it is cut off would still have its old list |
| Accept only the keys that members were last seen to use | The leaked key is usually one of those. A node that changed its key meanwhile would be shut out |
| Confirm a revocation only once every node has it | A dead node would block revoking, and its key is the likeliest to need that |
| Certificates that last minutes | The authority's key would have to be online, and its outage or a wrong clock would stop the cluster |

## `clients-know-no-revocations`

A client that starts, and whose every connection goes to the holder of the leaked key, has only its own files to go by. Those are as they were before the revocation.

| Rule | Why not |
|---|---|
| Clients fetch the list from nodes | The impostor gives an empty one. It helps only a client that has reached an honest node since, and only our Go client: etcd's clients, gRPC's and browsers check nothing but the chain |
| A node shows a recent statement, signed by other nodes | The same clients would not check it. It would also rest on clocks, and shut clients out of a node that is cut off |
| Clients read a list from their directory | It must be copied to every client, as a new authority must, and that already works with all of them |

## `restore-readmits-keys`

A restore reads a backup that was finished before the revocation, and the directory of an admin who has not called the cluster since. Neither can have the news. A continuous backup has it within seconds, so this takes a single backup or a stopped one.

[Refusing every older certificate](../audit-losses.md#a-restore-forgot-later-revocations) would keep all programs down after a disaster. To demand `--revoked` or a statement that there is nothing to name would break the restore scripts of 0.3, and the answer would still be the operator's word.

## `caller-buries-its-delete`

A caller can delete any number of distinct spans, and a log of bounded size can tell only so many apart. So the log must refuse deletes, grow without bound, or drop some. Whichever it drops, the caller can put its delete there.

| Rule | Why not |
|---|---|
| Refuse a caller whose share is full | A share is at most about 25,000 records in 90 days, so a program that deletes a prefix every five minutes would stop. So would the deletes that free a full disk |
| Keep all records for 90 days | A hundred deletes a second would take about 3 GB a day on each of three nodes, which no delete could free |
| Keep the deletes that removed most keys | The record is written before the delete runs, and the caller can write keys to delete |
| Give each summary the bounds of its spans | One delete at each end of the caller's rights makes that say nothing |

One more rule was built, which keeps a caller's shortest records first, so that padding gains nothing. The marked test passed. But once all its deletes had the same length the middle one was again only a count, so the rule was taken out.

The summary does name the caller, and a caller can delete only within its rights.

## Tests

Each marked test also has a limit that fails. A revoked admin is refused by the node that serves the revoked node's key. A node that has the list refuses the server that a client accepts.
Another admin's restore applies the folder that it is given, and otherwise says to name it. A flood's first and last deletes stay whole, and all are counted.
