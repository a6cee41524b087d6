# Rights, revocation and the audit log

## The problem

In a trial of 0.2, a reporting service's certificate ran `delete --all` and removed 787,387 keys. Nothing was logged. A leaked certificate could be shut out only by replacing the authority.

## Where rights live

| Option | Why not, or why |
|---|---|
| A table of grants in a system range | Rights could change without a new certificate. But a node with a stale copy would grant too much, and a node of 0.2 would grant everything |
| A critical extension in the certificate | 0.2 would refuse it, as it should. So would every other TLS library that checks the certificate, and few issuers can write one |
| **A new `OU`, with the rights as URIs among the alternative names** | 0.2 finds no role, so its nodes refuse the certificate and its `cert renew` cannot strip the rights. Any issuer can write both. A fault test checks this with the real program |

## Where they are checked

Only the node that a caller reaches checks it. Sending the identity on to the holder would cost bytes in each request, and a holder of 0.2 would ignore it. Frames, gRPC and etcd's API already met in one
function, so that is where keys are checked.

The ledger's service is checked by the accounts that a call names, and not by the keys that it then uses. A statement can write, since it checks the archive after a recovery, and a call of several steps must
be refused before the first. The accounts are found by reflection, so a new field cannot be overlooked. A region with a `{` could put one account's keys inside another's archive, so the ledger's rights cover none.

A splice makes part of a key unknown until it runs. The check asks for every key with the part before it, which for the ledger is within one key group.

## Revocation

It names the public key. A serial number or a fingerprint would leave the certificate's renewals working, since `cert renew` keeps the key.

The list only grows, so a node can merge what it hears from its own file, from peers and from the placement range. That covers restarts with the system ranges down, and a recovery that loses the range. Gossip alone
would have done that too, but two admins could then revoke each other at once. The range's conditional write orders them, and the second finds its own key on the list.

The first version let a starting node serve once any peer had answered. The nearest peer answers first, and after a region's outage it has missed the same revocations. Now only a peer that has itself caught up
counts, until the range has had 1.5 s to answer. Waiting for the range for good would make users' keys depend on it.

## The audit log

| Option | Why not, or why |
|---|---|
| A system range | It is down during `recover`, which most needs recording. And anybody's refusals would become replicated writes with a system range's priority |
| A file on each node | A lost disk takes its records with it |
| **Files on each node, with commands and span deletes copied to two others** | It works with no range, and outlasts two disks. The copies follow a moment later, so a disk lost in that moment loses the record |

At first a command ran even if its record could not be written. [A later entry](audit-losses.md) says why it no longer does.

## What the check costs

These are the shares of the nodes' CPU in their profiles, with five TLS nodes under `workload ledger`. They cover all of `server.forbid`, including the checks that it made before. Each is one run.

| Load | Certificate | Whole check | Of which counting for `top` |
|---|---|---|---|
| 8,000 requests a second, two busy cores, first version | Three prefixes | 1.76% | 1.07% |
| 40,000 a second, eight quiet cores | Three prefixes | 0.81% | 0.10% |
| The same | Unrestricted | 0.53% | 0.12% |

The guess was that comparing keys would be the cost. It was the counting, which began each window by taking every request and so took about 2,000 samples in each. A window now starts at the last one's share.
The two versions were not measured at the same load, so part of that fall is the higher load's. Walking the batch cost about 0.5% in both, and allocates nothing. An unrestricted caller's batch is walked too,
to find span deletes and operations that only nodes may send.

The restricted run came first, on a new cluster, and its worst wait was 404 ms against 79 ms in the unrestricted run. The order was not swapped, so that difference is unexplained.
