# Nodes that had missed a revocation served the revoked key

Independent tests of the clients and of earlier suspicions found these, by a model.

| What happened | Cause |
|---|---|
| Three nodes were down during a revocation, and started cut off from the rest. The revoked client debited an account through them | Once the placement range had been silent for 1.5 s, any peer's list would do, even from a peer that had just started too |
| A lone node that knew itself to be uninformed gave a revoked admin its audit log and `/v1/leases` | Operators waited only for the first attempt to catch up, so that `recover` could always get in. Pages and `Locate` did not wait at all |
| An idle HTTPS connection outlasted its certificate's revocation by two minutes | Certificates were checked only during a request |

## The fix

A starting node is informed once it has read the placement range, or has the lists of more than half of the nodes. A node counts if it is informed or still has its file. A revocation is confirmed only once more than half have synced it, so the two sets share a node.
Until then the node refuses clients and admins alike, also while it waits for a new ID. A backup passes over such a node, which it did not at first. Each connection to the HTTP port is reviewed every second, which replaces the watch on streaming pages.

| Other rule for catching up | Why not |
|---|---|
| One informed peer will do | This was the obvious patch, and leaves a narrower bug: the peer may have been running, but cut off, during the revocation |
| Only the placement range will do | With that range down, every restart would close one more node, and users' keys must not depend on it |
| Count only informed nodes, so that no file need be synced | This was the first fix. An independent test of it, by a model, restarted six nodes of nine while the placement range was down. None could ever be informed, so 17 ranges that had majorities served nothing |

| Way in for `recover` and `node confirm` | Why not, or why |
|---|---|
| An admin's certificate issued since the node started | `cert renew` gives a revoked key a new date, and it would rest on clocks |
| An admin's certificate copied to the node's machine | One that is left there is a hole as soon as it is revoked |
| A flag that lets admins in | It lets the revoked one in too |
| A node's certificate | Chosen. It needs no new mechanism, and whoever has one can already call as a peer |

An independent test, by a model, later asked that an admin's certificate do for `node confirm` after most nodes have rebooted. Those nodes see the same whether or not that admin was revoked after their disks' snapshots.
A revoked admin could therefore confirm the restored disks, which would make their old lists count, and let that admin in for good. The runbook names the node's certificate.

## What it costs, and what is left

A restarted node waits for one read of the placement range, where it waited for its nearest peer. With that range down it waits 1.5 s, and serves no client unless most nodes answer. A saved list at first counted even from a disk that had been put back. Now it counts only if the reboot marker shows that the node has caught up since its machine started, or the disk is confirmed or trusted.
So while the placement range is down, rebooted nodes need `node confirm` to count. Release 0.3 would misread that flag of the marker, so until finalizing any kept marker will do.

`/metrics` at first stayed open, so that alerts could say why a node is not ready. But it names key groups, so it now waits like the other pages. Such a node shows as down, and `/readyz` says why.

A node's own key that was revoked still works at a node that missed that, which is `revoked-node-key`. No rule at that node can end this. It sees the same whether or not a peer's key was revoked while it was away, and if it refused all peers until it had caught up, no cluster could start.
To refuse only operators' calls with such a key would gain nothing, since its holder can call as a peer. A node that keeps running while it is cut off also keeps its old list.

**Tests.** `TestNodesThatMissedARevocationDoNotVouchForEachOther` and `TestARevocationClosesAnIdleConnectionToTheHTTPPort` fail without the fix.
`TestWithoutThePlacementRangeANodeCatchesUpOnlyFromMostNodes` and `TestARevocationIsConfirmedOnlyOnceMostNodesHaveIt` try both sides of each majority.
The first of those failed now and then, because the four peers that a node asks first could include a decommissioned one, and so none that counts. Such nodes are no longer asked.
